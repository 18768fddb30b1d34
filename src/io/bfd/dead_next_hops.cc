#include "io/bfd/dead_next_hops.h"

#include <spdlog/spdlog.h>

#include "io/datapath/neighbour_proxy.h"
#include "io/tables/orphaned_table.h"
#include "ownership/timing.h"

namespace perch::io {
namespace {

constexpr uint8_t kRequests = 3;

// The first hop of a multihop session may be alive, and so is a router that has said Down.
bool is_in_doubt(const BfdSession& session) {
  const fib::BfdEntry& entry = session.entry;
  return session.ending == fib::BfdEntry::Ending::timed_out && !session.is_disabled && entry.hop &&
         entry.port == wire::kBfdPort;
}

// A router may be the next hop in the other family too, with no session for that.
void disable_other_addresses(Customer& customer, Vni circuit, MacAddress router) {
  constexpr size_t kPage = 64;
  const auto is_alive = [&](const BfdSession& session) {
    return !session.has_ended() && session.entry.circuit == circuit && session.entry.hop &&
           session.entry.hop->to == router;
  };
  if (std::ranges::any_of(customer.bfd.all(), is_alive)) return;
  for (fib::Neighbour after{circuit}; after.circuit == circuit;) {
    const std::vector<fib::Neighbour> page = customer.vrf->last_neighbours(after, kPage);
    for (const fib::Neighbour& each : page) {
      if (each.circuit == circuit && each.mac == router)
        customer.vrf->disable_next_hop(circuit, each.address);
    }
    if (page.size() < kPage) return;
    after = page.back();
  }
}

}  // namespace

void mind_dead_next_hops(Time now, Egress& egress, Customer& customer) {
  customer.bfd.has_doubts = false;
  if (!may_amend_table(customer)) return;
  for (BfdSession& session : customer.bfd.all()) {
    const fib::BfdEntry& entry = session.entry;
    const Circuit* circuit = is_in_doubt(session) ? customer.attachment.find_circuit(entry.circuit) : nullptr;
    if (circuit == nullptr || circuit->is_core) continue;
    customer.bfd.has_doubts = true;
    if (session.unanswered < kRequests) {
      if (!ask_for_neighbour(now, egress, customer, *circuit, entry.peer)) continue;
      ++session.unanswered;
      session.asked_at = now;
    } else if (now >= session.asked_at + ownership::kRepeatSlowly) {
      spdlog::warn("event=next_hop_disabled customer={} address={}", raw(customer.id), entry.peer);
      session.is_disabled = true;
      mark_table_amended(customer);
      customer.vrf->disable_next_hop(entry.circuit, entry.peer);
      disable_other_addresses(customer, entry.circuit, entry.hop->to);
    }
  }
}

void note_sign_of_life(Customer& customer, const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  for (BfdSession& session : customer.bfd.all()) {
    if (ethernet && is_in_doubt(session) && session.entry.circuit == frame.port.vni &&
        session.entry.hop->to == ethernet->source)
      session.unanswered = 0;
  }
}

}  // namespace perch::io
