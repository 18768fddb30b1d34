#include "io/datapath/policer_debts.h"

namespace perch::io {

void write_policer_debts(Time now, const fib::Fib& fib, const Customer& customer, proto::Counts& counts) {
  if (!customer.vrf) return;
  const fib::Memory memory = fib.memory();
  const auto add = [&](const Circuit& circuit, const char* name, const fib::Bucket& bucket) {
    const fib::Nanos ahead = fib::once(bucket.paid_until) - now.time_since_epoch().count();
    if (ahead <= 0) return;
    proto::Counts::Debt& debt = *counts.add_debts();
    debt.set_circuit(raw(circuit.vni));
    debt.set_bucket(name);
    debt.set_ahead_ns(ahead);
  };
  for (const Circuit& circuit : customer.attachment.circuits()) {
    const auto& record = memory.at<fib::CircuitRecord>(circuit.in_fib);
    add(circuit, "in", record.policer_in.all);
    add(circuit, "priority_in", record.policer_in.priority);
    add(circuit, "out", record.policer_out.all);
    add(circuit, "priority_out", record.policer_out.priority);
  }
  const Circuit& core = customer.attachment.core();
  add(core, "data", memory.at<fib::VrfRecord>(memory.at<fib::CircuitRecord>(core.in_fib).vrf).data);
}

}  // namespace perch::io
