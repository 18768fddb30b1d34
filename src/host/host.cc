// A round of a host: frames are forwarded as they are read; then each customer that was stirred or is due is
// attended to; then long work gets a short turn.

#include "host/host.h"

#include <nlohmann/json.hpp>

#include "base/archive.h"
#include "host/pages.h"
#include "host/pings.h"
#include "host/replica.h"
#include "host/scheduler.h"
#include "host/suspect.h"
#include "node/agenda.h"
#include "node/member.h"

namespace perch::host {
namespace {

constexpr Duration kTurn = 200us;
constexpr Duration kLongestTurn = 1ms;
constexpr int kMaxSlicesInTurn = 64;

class Host final : public node::Member {
 public:
  Host(const node::Settings& settings, runtime::Network& network)
      : Member(settings, proto::ROLE_HOST, network),
        channels_(settings.self.incarnation, network,
                  [this](runtime::StreamId stream) { on_channel_closed(stream); }),
        surroundings_{fabric(),        channels_,       format(),      settings.formats,
                      Pacer(settings), Pacer(settings), Room(settings)} {}

 private:
  void on_bundle(Time now, const node::Bundle& bundle) override;
  void on_order(Time now, const proto::FromController& order) override;
  void on_peer_message(Time now, runtime::StreamId stream, Bytes bytes) override;
  void on_peer_closed(Time /*now*/, runtime::StreamId stream) override { channels_.on_closed(stream); }
  Time work(Time now, bool liveness_changed) override;
  void report(Time now, proto::Report& report, bool all) override;
  void measure(Metrics& metrics) override;

  struct Arrival {
    wire::Record record;  // of a frame, or of the first bytes of one
    std::optional<wire::Head> head;
    Replica* replica;
    const forwarding::Shortcut* shortcut;
  };

  static bool read_arrival(Reader& in, Arrival& arrival);
  void forward(Time now, node::Link& from, std::span<Arrival> group);
  void on_frame(Time now, node::Link& from, const wire::Record& record, Replica* replica);
  void on_signal(Time now, const node::Link& from, const wire::Record& record);
  void on_channel_closed(runtime::StreamId stream);
  void assign(Time now, const proto::Assign& order);
  void release(Time now, const proto::Release& order);
  void forget(CustomerId id);
  void query(Time now, const proto::Query& query);
  Result<nlohmann::json> ask(CustomerId id, const std::string& what, const nlohmann::json& arguments) const;

  void attend(Time now, CustomerId id, Replica& replica);
  [[nodiscard]] bool has_long_work() const { return !scheduler_.empty() || !surroundings_.discarded.empty(); }
  void take_turn(Time start);
  void recover(Time now, CustomerId id, uint32_t allowance);
  void mark_changed(CustomerId id);

  ownership::Seat seat(CustomerId id) { return {settings().self.incarnation, id, &fabric()}; }
  ownership::Tenure& tenure(CustomerId id) { return tenures_.try_emplace(id, seat(id)).first->second; }
  Replica* find(CustomerId id) const {
    const auto found = replicas_.find(id);
    return found == replicas_.end() ? nullptr : found->second.get();
  }

  Channels channels_;
  Surroundings surroundings_;
  std::map<CustomerId, ownership::Tenure> tenures_;  // never forgotten
  absl::flat_hash_map<CustomerId, std::unique_ptr<Replica>> replicas_;
  std::set<CustomerId> held_;  // the keys of replicas_, in order
  std::set<CustomerId> changed_;
  node::Agenda agenda_;
  Pings pings_{agenda_, [this](CustomerId id) { return find(id); },
               [this](uint64_t query, const Result<nlohmann::json>& result) { answer(query, result); }};
  Pages pages_{std::bind_front(&Host::ask, this), std::bind_front(&Host::answer_with_text, this)};
  Scheduler scheduler_;
  RecoveryBudget recovery_;
  forwarding::Express express_;
  std::array<Arrival, forwarding::Express::kMostFrames> group_{};
  Time busy_since_ = kNever;  // the end of the last turn, if it left work undone
  uint64_t stale_frames_ = 0;
  uint64_t malformed_ = 0;
};

// Frames are forwarded in groups, so that they wait for memory together.
void Host::on_bundle(Time now, const node::Bundle& bundle) {
  if (bundle.from_host) return fabric().reject(node::Rejection::wrong_role);
  size_t size = 0;
  const auto forward_group = [&] {
    forward(now, *bundle.from, std::span(group_).first(std::exchange(size, 0)));
  };
  for (Reader in(bundle.records); wire::has_entries(in);) {
    Arrival& arrival = group_[size];
    const wire::Record& record = arrival.record;
    if (!read_arrival(in, arrival)) {
      ++malformed_;
      break;
    }
    if (record.header.kind != wire::RecordKind::frame && !arrival.head) {
      forward_group();
      on_signal(now, *bundle.from, record);
    } else if (++size == group_.size()) {
      forward_group();
    }
  }
  forward_group();
}

inline bool Host::read_arrival(Reader& in, Arrival& arrival) {
  arrival.head.reset();
  if (!wire::read_record(in, arrival.record)) return false;
  if (arrival.record.header.kind != wire::RecordKind::head) return true;
  Reader payload(arrival.record.payload);
  const wire::Head& head = arrival.head.emplace(wire::read_head(payload));
  arrival.record.payload = payload.rest();
  return payload.ok() && head.frame_bytes >= payload.remaining();
}

[[gnu::flatten]] void Host::forward(Time now, node::Link& from, std::span<Arrival> group) {
  if (group.empty()) return;
  for (Arrival& arrival : group) arrival.replica = find(arrival.record.header.customer);
  for (auto& [record, head, replica, shortcut] : group) {
    const sandbox::Sandbox* sandbox = replica != nullptr ? replica->sandbox() : nullptr;
    const auto missing = head ? std::optional(head->frame_bytes - record.payload.size()) : std::nullopt;
    shortcut = sandbox != nullptr
                   ? sandbox->find_shortcut({record.header.port, record.payload}, express_, missing)
                   : nullptr;
  }
  express_.run();
  for (const auto& [record, head, replica, shortcut] : group) {
    const Suspect suspect(record.header.customer);
    const Epoch epoch = record.header.epoch;
    if (head) {
      if (replica == nullptr || !replica->on_head(now, from, epoch, *head, shortcut)) ++stale_frames_;
    } else if (shortcut == nullptr || !replica->take(now, from, epoch, *shortcut)) {
      on_frame(now, from, record, replica);
    }
  }
}

[[gnu::noinline]] void Host::on_frame(Time now, node::Link& from, const wire::Record& record,
                                      Replica* replica) {
  const wire::RecordHeader& header = record.header;
  if (replica == nullptr || !replica->on_frame(now, from, header.epoch, {header.port, record.payload}))
    ++stale_frames_;
  if (replica != nullptr && replica->is_stirred()) agenda_.wake(header.customer);
}

void Host::on_signal(Time now, const node::Link& from, const wire::Record& record) {
  const Suspect suspect(record.header.customer);
  const auto signal = load<ownership::Signal>(record.payload);
  if (!signal || record.header.kind != wire::RecordKind::signal) return void(++malformed_);
  tenure(record.header.customer).on_signal(now, from.peer(), *signal);
  agenda_.wake(record.header.customer);
}

void Host::on_peer_message(Time now, runtime::StreamId stream, Bytes bytes) {
  const auto received = channels_.receive(stream, bytes);
  if (!received) return;
  const security::Identity* peer = network().identity(stream);
  if (peer != nullptr &&
      (peer->role != security::NodeRole::host || !fabric().may_be(received->from, peer->address))) {
    fabric().reject(peer->role == security::NodeRole::host ? node::Rejection::impostor
                                                           : node::Rejection::wrong_role);
    return channels_.close(stream);
  }
  const auto& [id, body] = received->message;
  if (Replica* replica = find(id)) {
    replica->on_message(now, stream, received->from, received->message);
    if (std::holds_alternative<ownership::Marker>(body)) scheduler_.hurry(id);
    agenda_.wake(id);
  } else if (const auto* fetch = std::get_if<Fetch>(&body)) {
    channels_.send(stream, {id, NoCopy{fetch->request}});
  }
}

void Host::on_channel_closed(runtime::StreamId stream) {
  for (const CustomerId id : held_) {
    find(id)->on_closed(network().now(), stream);
    agenda_.wake(id);
  }
}

void Host::on_order(Time now, const proto::FromController& order) {
  if (order.has_lead()) recovery_.set_rate(order.lead().recovery_updates_per_s());
  if (order.lead().has_solos() && settings().run_solos) {
    std::set<CustomerId> customers;
    for (const uint32_t customer : order.lead().solos().customers()) customers.insert(CustomerId{customer});
    settings().run_solos(std::move(customers));
  }
  if (order.has_assign()) assign(now, order.assign());
  if (order.has_release()) release(now, order.release());
  if (order.has_query()) query(now, order.query());
}

void Host::assign(Time now, const proto::Assign& order) {
  const CustomerId id{order.customer()};
  auto config = config_in(order);
  if (find(id) == nullptr) {
    // The leader takes a report of nothing for a sign that it must send the config.
    if (!config) return mark_changed(id);
    replicas_[id] =
        std::make_unique<Replica>(seat(id), tenure(id), *std::exchange(config, {}), surroundings_);
    held_.insert(id);
  }
  find(id)->on_assign(now, order, std::move(config));
  agenda_.wake(id);
}

void Host::release(Time now, const proto::Release& order) {
  const CustomerId id{order.customer()};
  mark_changed(id);
  if (Replica* replica = find(id); replica != nullptr && order.deleted()) {
    replica->dismiss(now);
    agenda_.wake(id);
  } else if (order.deleted()) {
    tenure(id).resign(now);
  } else if (tenure(id).release(now, Epoch{order.started_epoch()})) {
    forget(id);
  }
}

void Host::forget(CustomerId id) {
  mark_changed(id);
  replicas_.erase(id);
  held_.erase(id);
  scheduler_.forget(id);
  recovery_.set_waiting(id, std::nullopt);
}

void Host::query(Time now, const proto::Query& query) {
  if (query.what() == "ping") return pings_.start(now, query);
  auto arguments = nlohmann::json::parse(query.arguments_json(), nullptr, /*allow_exceptions=*/false);
  if (!arguments.is_object()) arguments = nlohmann::json::object();
  if (!pages_.start(query, arguments))
    answer(query.id(), ask(CustomerId{query.customer()}, query.what(), arguments));
}

Result<nlohmann::json> Host::ask(CustomerId id, const std::string& what,
                                 const nlohmann::json& arguments) const {
  const Suspect suspect(id);
  const Replica* replica = find(id);
  if (replica == nullptr || replica->sandbox() == nullptr)
    return fail("{} holds no copy of this customer", settings().self.node);
  return replica->sandbox()->query(network().now(), what, arguments);
}

Time Host::work(Time now, bool liveness_changed) {
  if (liveness_changed) {
    for (const CustomerId id : held_) agenda_.wake(id);
  }
  const Time due_at = std::min(pings_.poll(now), pages_.poll(now));
  for (const CustomerId id : agenda_.take_due(now)) {
    Replica* replica = find(id);
    if (replica == nullptr) continue;
    attend(now, id, *replica);
    if (!replica->may_go(now)) continue;
    tenure(id).resign(now);
    forget(id);
  }
  if (has_long_work() || now >= recovery_.due_at()) {
    fabric().flush();  // packets do not wait for long work
    take_turn(now);
  }
  const Time channels_at = channels_.poll(now);
  return has_long_work() ? now : std::min({due_at, channels_at, agenda_.next(), recovery_.due_at()});
}

void Host::attend(Time now, CustomerId id, Replica& replica) {
  const Suspect suspect(id);
  agenda_.set(id, replica.attend(now));
  if (replica.may_go(now)) agenda_.wake(id);
  replica.has_work(now) ? scheduler_.add(id) : scheduler_.on_idle(id);
  recovery_.set_waiting(
      id, replica.wants_allowance(now) ? std::optional(replica.sandbox()->summary().routes) : std::nullopt);
  if (replica.take_change()) mark_changed(id);
}

void Host::take_turn(Time start) {
  Time now = network().now();
  // While packets keep the host busy, routing and the journal still get a third of it.
  // Short turns make short rounds, and so the small bundles that lingering is there to prevent.
  const Duration quantum = std::max(kTurn, settings().linger / 2);
  const Duration turn =
      std::clamp((now - std::min(now, busy_since_)) / 2, quantum, std::max(kLongestTurn, 4 * quantum));
  if (now >= recovery_.due_at()) {
    recover(now, recovery_.first(), RecoveryBudget::kSlicePrefixes);
    if (const auto id = recovery_.next_for_trickle()) recover(now, *id, RecoveryBudget::kTricklePrefixes);
    now = network().now();
  }
  for (int slices = 0; slices == 0 || (slices < kMaxSlicesInTurn && now - start < turn); ++slices) {
    const auto id = scheduler_.next(now);
    if (!id) break;
    Replica& replica = *find(*id);
    const Suspect suspect(*id);
    // Most batches of a journal take microseconds; one to a turn would not keep up beside a few copies.
    // Nor would a copy get far with one chunk for each round of a hundred customers.
    do {
      replica.work(now, 0);
      attend(now, *id, replica);
    } while ((replica.is_behind() || replica.has_chunk_due(network().now())) && ++slices < kMaxSlicesInTurn &&
             network().now() - now < quantum);
    const Time before = std::exchange(now, network().now());
    scheduler_.charge(now, *id, now - before, replica.limits().cpu_percent);
  }
  auto& discarded = surroundings_.discarded;
  if (!discarded.empty() && discarded.back()->dismantle()) discarded.pop_back();
  busy_since_ = scheduler_.empty() ? kNever : now;
}

void Host::recover(Time now, CustomerId id, uint32_t allowance) {
  const Suspect suspect(id);
  recovery_.charge(now, find(id)->work(now, allowance));
  attend(now, id, *find(id));
}

void Host::mark_changed(CustomerId id) {
  changed_.insert(id);
  report_soon();
}

void Host::measure(Metrics& metrics) {
  std::array<size_t, proto::ReplicaReport::State_ARRAYSIZE> states{};
  sandbox::Summary owned;
  uint64_t memory_bytes = 0;
  for (const auto& [id, replica] : replicas_) {
    ++states.at(replica->state());
    if (replica->sandbox() == nullptr) continue;
    const sandbox::Summary summary = replica->sandbox()->summary();
    memory_bytes += summary.memory_bytes;
    if (replica->state() != proto::ReplicaReport::STATE_SERVING) continue;
    replica->tally();
    owned.routes += summary.routes;
    owned.sessions += summary.sessions;
    owned.established += summary.established;
  }
  Member::measure(metrics);
  surroundings_.tally.measure(metrics);
  metrics.add(node::kPacketsDropped, stale_frames_, "reason", "stale_epoch");
  metrics.add(node::kPacketsDropped, malformed_, "reason", "malformed_bundle");
  metrics.add_each({"sandboxes", "Sandboxes on this host, by state."}, states, "state",
                   std::array{"empty", "copying", "behind", "in_step", "serving"});
  metrics.add({"sandbox_memory_bytes", "What all sandboxes on this host hold."}, memory_bytes);
  metrics.add({"memory_limit_bytes", "The most that the process may have resident."},
              settings().memory_bytes);
  metrics.add({"routes", "Routes of the sandboxes that this host owns."}, owned.routes);
  metrics.add({"bgp_sessions", "Configured sessions of the sandboxes that this host owns."}, owned.sessions);
  metrics.add({"bgp_sessions_established", "Those of them that are up."}, owned.established);
}

void Host::report(Time now, proto::Report& report, bool all) {
  report.set_full(surroundings_.room.is_full(now));
  if (all) {
    changed_.insert(held_.begin(), held_.end());
    (*report.mutable_counters())["dropped_stale_epoch"] = stale_frames_;
    (*report.mutable_counters())["dropped_malformed"] = malformed_;
  }
  for (const CustomerId id : std::exchange(changed_, {})) {
    proto::ReplicaReport& entry = *report.add_replicas();
    if (Replica* replica = find(id)) {
      replica->report(now, entry);
    } else {
      entry.set_customer(raw(id));
      entry.set_state(proto::ReplicaReport::STATE_DROPPED);
    }
  }
}

}  // namespace

std::unique_ptr<runtime::Node> make_host(const node::Settings& settings, runtime::Network& network) {
  return node::restart_when_fenced(settings, [&network](const node::Settings& current) {
    return std::make_unique<Host>(current, network);
  });
}

}  // namespace perch::host
