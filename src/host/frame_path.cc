#include "host/frame_path.h"

#include "base/archive.h"
#include "host/suspect.h"

namespace perch::host {

void FramePath::on_bundle(Time now, const node::Bundle& bundle) {
  for (Reader in(bundle.records); wire::has_entries(in);) {
    wire::Record record;
    if (!wire::read_record(in, record)) {
      ++malformed_;
      return;
    }
    switch (record.header.kind) {
      case wire::RecordKind::frame:
      case wire::RecordKind::head:
        on_frame(now, *bundle.from, record);
        break;
      case wire::RecordKind::silent_gateway:
        on_silent_gateway(now, *bundle.from, record.header);
        break;
      case wire::RecordKind::table:
        on_table_message(now, *bundle.from, record);
        break;
      default:
        on_signal(now, *bundle.from, record);
    }
  }
}

void FramePath::on_frame(Time now, node::Link& gate, const wire::Record& record) {
  const wire::RecordHeader& header = record.header;
  const Suspect suspect(header.customer);
  Reader in(record.payload);
  const auto head = header.kind == wire::RecordKind::head ? std::optional(wire::read_head(in)) : std::nullopt;
  if (head && (!in.ok() || head->frame_bytes < in.remaining())) {
    ++malformed_;
    return;
  }
  const wire::Frame frame{header.port, in.rest()};
  Replica* replica = replicas_.find(header.customer);
  if (replica == nullptr || !replica->on_frame(now, gate, header.epoch, frame, head)) ++stale_frames_;
  if (replica != nullptr) agenda_.wake_by(header.customer, replica->inputs_due_at());
}

void FramePath::on_signal(Time now, const node::Link& gate, const wire::Record& record) {
  const Suspect suspect(record.header.customer);
  auto signal = load<ownership::Signal>(record.payload);
  if (!signal || record.header.kind != wire::RecordKind::signal) {
    ++malformed_;
    return;
  }
  // The signal has waited in the socket for as long as this host was paused.
  if (auto* serve = std::get_if<ownership::Serve>(&*signal); serve != nullptr && serve->outage)
    *serve->outage += now - gate.last_heard_at();
  replicas_.fsm(record.header.customer).on_signal(now, gate.peer(), *signal);
  if (Replica* replica = replicas_.find(record.header.customer))
    replica->on_signal(now, gate.peer(), *signal);
  agenda_.wake(record.header.customer);
}

void FramePath::on_silent_gateway(Time now, const node::Link& gate, const wire::RecordHeader& header) {
  const Suspect suspect(header.customer);
  Replica* replica = replicas_.find(header.customer);
  if (replica == nullptr) return;
  replica->on_silent_gateway(now, gate, header.epoch, header.port.via);
  agenda_.wake_by(header.customer, replica->inputs_due_at());
}

void FramePath::on_table_message(Time now, const node::Link& gate, const wire::Record& record) {
  const Suspect suspect(record.header.customer);
  const auto message = load<fib::Message>(record.payload);
  if (!message) {
    ++malformed_;
  } else if (Replica* replica = replicas_.find(record.header.customer)) {
    replica->on_table_message(now, gate, *message);
    agenda_.wake(record.header.customer);
  }
}

}  // namespace perch::host
