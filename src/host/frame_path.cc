#include "host/frame_path.h"

#include "base/archive.h"
#include "host/suspect.h"

namespace perch::host {

void FramePath::on_bundle(Time now, const node::Bundle& bundle) {
  size_t size = 0;
  const auto forward_group = [&] {
    forward(now, *bundle.from, std::span(group_).first(std::exchange(size, 0)));
  };
  for (Reader in(bundle.records); wire::has_entries(in);) {
    Arrival& arrival = group_[size];
    if (!read_arrival(in, arrival)) {
      ++malformed_;
      break;
    }
    if (arrival.record.header.kind == wire::RecordKind::silent_gateway) {
      forward_group();
      on_silent_gateway(now, *bundle.from, arrival.record.header);
    } else if (arrival.record.header.kind == wire::RecordKind::granted) {
      on_granted(now, *bundle.from, arrival.record);
    } else if (arrival.record.header.kind == wire::RecordKind::table) {
      on_table_message(now, *bundle.from, arrival.record);
    } else if (arrival.record.header.kind != wire::RecordKind::frame && !arrival.head) {
      forward_group();
      on_signal(now, *bundle.from, arrival.record);
    } else if (++size == group_.size()) {
      forward_group();
    }
  }
  forward_group();
}

inline bool FramePath::read_arrival(Reader& in, Arrival& arrival) {
  arrival.head.reset();
  if (!wire::read_record(in, arrival.record)) return false;
  if (arrival.record.header.kind != wire::RecordKind::head) return true;
  Reader payload(arrival.record.payload);
  const wire::Head& head = arrival.head.emplace(wire::read_head(payload));
  arrival.record.payload = payload.rest();
  return payload.ok() && head.frame_bytes >= payload.remaining();
}

[[gnu::flatten]] void FramePath::forward(Time now, node::Link& gate, std::span<Arrival> group) {
  if (group.empty()) return;
  for (Arrival& arrival : group) arrival.replica = replicas_.find(arrival.record.header.customer);
  {
    const auto one_at_a_time = [group] { find_shortcuts_singly(group); };
    const Lineup lineup(one_at_a_time);
    find_shortcuts(group, express_);
  }
  for (const Arrival& arrival : group) {
    const Suspect suspect(arrival.record.header.customer);
    if (!take_shortcut(now, gate, arrival)) [[unlikely]]
      take_long_way(now, gate, arrival);
  }
}

bool FramePath::take_shortcut(Time now, node::Link& gate, const Arrival& arrival) {
  const auto& [record, head, replica, shortcut] = arrival;
  if (shortcut == nullptr) return false;
  return head ? replica->take(now, gate, record.header.epoch, *shortcut, *head)
              : replica->take(now, gate, record.header.epoch, *shortcut);
}

void FramePath::find_shortcuts(std::span<Arrival> group, forwarding::Express& express) {
  for (auto& [record, head, replica, shortcut] : group) {
    const sandbox::Sandbox* sandbox = replica != nullptr ? replica->sandbox() : nullptr;
    const auto missing = head ? std::optional(head->frame_bytes - record.payload.size()) : std::nullopt;
    shortcut = sandbox != nullptr
                   ? sandbox->find_shortcut({record.header.port, record.payload}, express, missing)
                   : nullptr;
  }
  express.run();
}

// Runs in a signal handler, so it leaves the group and express_ as they are.
[[gnu::noinline]] void FramePath::find_shortcuts_singly(std::span<const Arrival> group) {
  forwarding::Express express;
  for (Arrival arrival : group) {
    const Suspect suspect(arrival.record.header.customer);
    find_shortcuts({&arrival, 1}, express);
  }
}

[[gnu::noinline]] void FramePath::take_long_way(Time now, node::Link& gate, const Arrival& arrival) {
  const auto& [record, head, replica, shortcut] = arrival;
  if (replica == nullptr) {
    ++stale_frames_;
    return;
  }
  const Epoch epoch = record.header.epoch;
  const wire::Frame frame{record.header.port, record.payload};
  const bool agreed =
      head ? replica->on_head(now, gate, epoch, *head, frame) : replica->on_frame(now, gate, epoch, frame);
  if (!agreed) ++stale_frames_;
  if (replica->is_stirred()) agenda_.wake(record.header.customer);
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
  if (replica->is_stirred()) agenda_.wake(header.customer);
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

void FramePath::on_granted(Time now, const node::Link& gate, const wire::Record& record) {
  const Suspect suspect(record.header.customer);
  Reader in(record.payload);
  const wire::Ticket ticket{in.u32()};
  if (!in.ok()) {
    ++malformed_;
  } else if (Replica* replica = replicas_.find(record.header.customer)) {
    replica->on_granted(now, {gate.incarnation(), ticket});
  }
}

}  // namespace perch::host
