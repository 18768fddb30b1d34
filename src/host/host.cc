// A round of a host:
//
//   1. frames are forwarded or queued as they are read (frame_path.h), and messages reach their replicas;
//   2. each customer that is due is attended to, which is quick; most are due at a tick (ticks.h);
//   3. long work gets a short turn: parsing, walks, replays, copies and queries, a slice at a time.

#include "host/host.h"

#include "host/clears.h"
#include "host/cpu_meter.h"
#include "host/frame_path.h"
#include "host/pings.h"
#include "host/queries.h"
#include "host/recovery_budget.h"
#include "host/routed_queries.h"
#include "host/rpki_data.h"
#include "host/scheduler.h"
#include "host/session_log.h"
#include "host/suspect.h"
#include "node/counter_page.h"
#include "node/metrics.h"
#include "node/restarter.h"

namespace perch::host {
namespace {

constexpr Duration kTurn = 200us;
constexpr Duration kLongestTurn = 1ms;
constexpr int kMaxSlicesInTurn = 64;

size_t write_peer_counters(Time now, const Replica& replica, proto::CounterPage::Customer& entry) {
  if (!replica.is_owner()) return 0;
  for (const bgp::PeerStatistics& each : replica.sandbox()->peer_statistics(now)) {
    proto::CounterPage::Peer& peer = *entry.add_peers();
    peer.set_address(each.name);
    peer.set_is_on_core(each.is_on_core);
    peer.set_is_established(each.is_established);
    peer.set_since_s(each.since / 1s);
    peer.set_resets(each.resets);
    peer.set_updates_received(each.updates_received);
    peer.set_routes_received(each.routes_received);
    peer.set_routes_accepted(each.routes_accepted);
    peer.set_routes_advertised(each.routes_advertised);
  }
  return entry.peers_size();
}

class Host final : public node::Member {
 public:
  Host(const node::Settings& settings, runtime::Network& network)
      : Member(settings, proto::ROLE_HOST, network),
        // Short turns make short rounds, and so the small bundles that lingering is there to prevent.
        quantum_(std::max(kTurn, settings.linger / 2)),
        channels_(settings.self.incarnation, network, std::bind_front(&Host::on_channel_closed, this),
                  settings.build),
        surroundings_{network,          fabric(),        channels_,       format(),
                      settings.formats, Pacer(settings), Pacer(settings), Room(settings)},
        replicas_(settings.self.incarnation, surroundings_),
        pings_(replicas_, agenda_, std::bind_front(&Host::answer, this)),
        clears_(replicas_, std::bind_front(&Host::answer, this),
                std::bind_front(&Host::send_to_leader, this)),
        queries_(settings.self.node, std::bind_front(&Host::sandbox_of, this),
                 std::bind_front(&Host::answer, this)) {
    surroundings_.ticks = Ticks(settings.self.incarnation, fabric().next_beat(network.now()));
    channels_.tick_with(surroundings_.ticks.after(network.now()));
    fabric().name_customers_that_hang(&Suspect::lingering);
  }

 private:
  void on_bundle(Time now, const node::Bundle& bundle) override;
  void on_peer_message(Time now, runtime::StreamId stream, Bytes bytes) override;
  void on_peer_closed(Time /*now*/, runtime::StreamId stream) override { channels_.on_closed(stream); }
  void on_order(Time now, const proto::FromController& order) override;
  Time work(Time now, bool liveness_changed) override;
  void report(Time now, proto::Report& report, bool all) override;
  void measure(Metrics& metrics) override;

  std::optional<node::Rejection> check_peer(runtime::StreamId stream, Incarnation claimed);
  void on_channel_closed(runtime::StreamId stream);

  void follow_lead(const proto::Lead& lead);
  void try_hosts(const proto::Trials& trials);
  void assign(Time now, const proto::Assign& order);
  void release(Time now, const proto::Release& order);
  void forget(CustomerId id);
  void start_query(Time now, const proto::Query& query);
  [[nodiscard]] const sandbox::Sandbox* sandbox_of(CustomerId id) const;

  void mind_pause(Time now);
  void attend_to_due(Time now);
  void take_queue(Time now, CustomerId id, Replica& replica);
  void attend(Time now, CustomerId id, Replica& replica);

  [[nodiscard]] bool has_long_work() const { return !scheduler_.empty() || !surroundings_.scrapyard.empty(); }
  void take_turn(Time start);
  int work_for(Time now, CustomerId id, int most_slices);
  void recover(Time now, CustomerId id, uint32_t allowance);
  Time charge_since(Time began_at, Replica& replica);

  Duration quantum_;  // of one customer's long work
  Channels channels_;
  Surroundings surroundings_;
  Replicas replicas_;
  node::Agenda agenda_;
  FramePath path_{replicas_, agenda_};
  Pings pings_;
  Clears clears_;
  Queries queries_;
  RoutedQueries routed_queries_{replicas_, std::bind_front(&Host::start_query, this)};
  SessionLog session_log_{replicas_};
  Scheduler scheduler_;
  RecoveryBudget recovery_;
  uint32_t recovery_share_ = 0;
  uint32_t leaderless_share_ = 0;
  RpkiData rpki_{settings().rpki, surroundings_.rpki};
  Time awake_at_{};
  CpuMeter cpu_;
  Time busy_since_ = kNever;  // the end of the last turn, if it left work undone
};

// Through a shorter pause no session's hold time can have run out.
void Host::mind_pause(Time now) {
  constexpr Duration kShortestHoldTime = 3s;
  const Time since = std::exchange(awake_at_, now);
  if (now - since < kShortestHoldTime) return;
  for (const CustomerId id : replicas_.ids()) replicas_.find(id)->note_pause(since);
  agenda_.wake(replicas_.ids());
}

void Host::on_bundle(Time now, const node::Bundle& bundle) {
  mind_pause(now);
  if (bundle.from_host) return fabric().reject(node::Rejection::wrong_role);
  path_.on_bundle(now, bundle);
}

void Host::on_peer_message(Time now, runtime::StreamId stream, Bytes bytes) {
  const std::optional<Incarnation> claimed = channels_.peer_on(stream);
  if (const auto rejection = claimed ? check_peer(stream, *claimed) : std::nullopt) {
    fabric().reject(*rejection);
    return channels_.close(stream);
  }
  const auto received = channels_.receive(stream, bytes);
  if (channels_.take_first_answer()) report_soon();
  if (!received) return;
  const auto& [id, body] = received->message;
  const Suspect suspect(id);
  if (Replica* replica = replicas_.find(id)) {
    agenda_.wake_by(id, replica->on_message(now, stream, received->from, received->message));
    if (std::holds_alternative<ownership::Marker>(body)) scheduler_.hurry(id);
  } else if (const auto* fetch = std::get_if<Fetch>(&body)) {
    channels_.send(stream, {id, NoCopy{fetch->request}});
  }
}

std::optional<node::Rejection> Host::check_peer(runtime::StreamId stream, Incarnation claimed) {
  const security::Identity* peer = network().identity(stream);
  if (peer == nullptr) return std::nullopt;  // the site runs without certificates
  if (peer->role != security::NodeRole::host) return node::Rejection::wrong_role;
  if (!fabric().may_be(claimed, peer->address)) return node::Rejection::impostor;
  return std::nullopt;
}

void Host::on_channel_closed(runtime::StreamId stream) {
  for (const CustomerId id : replicas_.ids()) {
    replicas_.find(id)->on_closed(network().now(), stream);
    agenda_.wake(id);
  }
}

void Host::on_order(Time now, const proto::FromController& order) {
  if (order.has_lead()) follow_lead(order.lead());
  if (order.has_assign()) assign(now, order.assign());
  if (order.has_release()) release(now, order.release());
  if (order.has_trials()) try_hosts(order.trials());
  if (order.has_query()) routed_queries_.add(now, order.query());
  if (order.has_scrape_counters()) {
    send_to_leader(node::counter_page(
        order.scrape_counters(), replicas_.ids(),
        [&](CustomerId id, auto& entry) { return write_peer_counters(now, *replicas_.find(id), entry); }));
  }
  if (order.has_cancel()) queries_.cancel(order.cancel());
  for (const uint32_t id : order.forget().customers()) replicas_.forget(CustomerId{id});
}

void Host::follow_lead(const proto::Lead& lead) {
  recovery_share_ = lead.recovery_updates_per_s();
  leaderless_share_ = std::max(recovery_share_, lead.even_recovery_share());
  rpki_.follow_lead(lead, !replicas_.ids().empty());
  if (lead.memory_share_bytes() != 0)
    surroundings_.room.set_limit(std::min(lead.memory_share_bytes(), settings().memory_bytes));
  if (!lead.has_solos() || !settings().run_solos) return;
  std::set<CustomerId> customers;
  for (const uint32_t customer : lead.solos().customers()) customers.insert(CustomerId{customer});
  settings().run_solos(std::move(customers));
}

void Host::try_hosts(const proto::Trials& trials) {
  std::vector<ownership::Process> hosts;
  for (const proto::Process& host : trials.hosts()) hosts.push_back(ownership::from_proto(host));
  channels_.set_trials(std::move(hosts));
}

void Host::assign(Time now, const proto::Assign& order) {
  const CustomerId id{order.customer()};
  const Suspect suspect(id);
  auto config = config_in(order);
  if (replicas_.find(id) == nullptr) {
    // The leader takes a report of nothing for a sign that it must send the config.
    if (!config) return report_soon(id);
    replicas_.add(id, *std::exchange(config, {}));
  }
  replicas_.find(id)->on_assign(now, order, std::move(config));
  agenda_.wake(id);
}

void Host::release(Time now, const proto::Release& order) {
  const CustomerId id{order.customer()};
  report_soon(id);
  if (order.deleted()) replicas_.dropped().note_deletion(id);
  if (Replica* replica = replicas_.find(id); replica != nullptr && order.deleted()) {
    replica->dismiss(now);
    agenda_.wake(id);
  } else if (order.deleted()) {
    replicas_.fsm(id).resign(now);
  } else if (replicas_.fsm(id).release(now, Epoch{order.started_epoch()})) {
    forget(id);
  }
}

void Host::forget(CustomerId id) {
  report_soon(id);
  replicas_.remove(id);
  scheduler_.forget(id);
  queries_.forget(id);
  session_log_.forget(id);
  recovery_.set_waiting(id, std::nullopt);
}

void Host::start_query(Time now, const proto::Query& query) {
  if (query.what() == "ping") return pings_.start(now, query);
  if (query.what() == "clear") {
    clears_.start(now, query);
  } else {
    queries_.start(now, query);
  }
  agenda_.wake(CustomerId{query.customer()});
}

const sandbox::Sandbox* Host::sandbox_of(CustomerId id) const {
  const Replica* replica = replicas_.find(id);
  return replica == nullptr ? nullptr : replica->sandbox();
}

Time Host::work(Time now, bool liveness_changed) {
  mind_pause(now);
  surroundings_.ticks.begin_round(now);
  if (surroundings_.ticks.is_now() && settings().cpu_time) cpu_.calibrate(settings().cpu_time());
  surroundings_.is_leaderless = is_leaderless(now);
  recovery_.set_rate(surroundings_.is_leaderless ? leaderless_share_ : recovery_share_);
  if (rpki_.refresh() || liveness_changed) agenda_.wake(replicas_.ids());
  if (fabric().take_stall()) {
    for (const CustomerId id : replicas_.ids()) {
      if (replicas_.find(id)->has_bfd()) agenda_.wake(id);
    }
  }
  const Time lookups_at = routed_queries_.poll(now);
  const Time pings_at = std::min(lookups_at, pings_.poll(now));
  attend_to_due(now);
  if (has_long_work() || now >= recovery_.due_at()) {
    fabric().flush();  // packets do not wait for long work
    take_turn(now);
  }
  clears_.poll();
  if (channels_.is_tick_due(now)) channels_.set_partners(replicas_.partners());
  const Time channels_at = channels_.poll(now);
  return has_long_work() ? now : std::min({pings_at, channels_at, agenda_.next(), recovery_.due_at()});
}

void Host::attend_to_due(Time now) {
  Time done_at = now;
  for (const CustomerId id : agenda_.take_due(now)) {
    Replica* replica = replicas_.find(id);
    if (replica == nullptr) continue;
    replica->prefetch();
    take_queue(now, id, *replica);
    attend(now, id, *replica);
    done_at = charge_since(done_at, *replica);
    if (!replica->may_go(now)) continue;
    replicas_.fsm(id).resign(now);
    forget(id);
  }
}

// A few changes are routed at once, so that one batch has them and all that comes of them.
void Host::take_queue(Time now, CustomerId id, Replica& replica) {
  const Suspect suspect(id);
  if (!replica.take_queue(now)) return;
  const Time began_at = network().now();
  if (began_at - now >= ownership::kHeartbeat / 2) return;
  replica.work(now, 0);
  const Time done_at = network().now();
  scheduler_.charge_out_of_turn(done_at, id, done_at - began_at, replica.limits().cpu_percent);
}

void Host::attend(Time now, CustomerId id, Replica& replica) {
  const Suspect suspect(id);
  agenda_.set(id, replica.attend(now));
  if (replica.may_go(now)) agenda_.wake(id);
  if (!replica.holds_up_handover()) scheduler_.stop_hurrying(id);
  using enum Scheduler::Work;
  if (replica.has_work(now)) scheduler_.add(id, replica.is_behind() ? replay : routing, replica.is_border());
  if (replica.has_chunk_due(now)) scheduler_.add(id, copy, replica.is_border());
  if (queries_.has_work(id)) scheduler_.add(id);
  recovery_.set_waiting(
      id, replica.wants_allowance(now) ? std::optional(replica.sandbox()->summary().routes) : std::nullopt);
  session_log_.follow(now, id, replica);
  if (replica.take_change()) report_soon(id);
}

void Host::take_turn(Time start) {
  Time now = network().now();
  // While packets keep the host busy, routing and the journal still get a third of it.
  const Duration since_last_turn = now - std::min(now, busy_since_);
  const Duration turn = std::clamp(since_last_turn / 2, quantum_, std::max(kLongestTurn, 4 * quantum_));
  Time ends_at = start + turn;
  if (now >= recovery_.due_at()) {
    recover(now, recovery_.first(), RecoveryBudget::kSlicePrefixes);
    if (const auto id = recovery_.next_for_trickle()) recover(now, *id, RecoveryBudget::kTricklePrefixes);
    // On a host that is short of CPU, recovery is always due. The others get as much time as it has taken.
    const Time began_at = std::exchange(now, network().now());
    ends_at = std::max(ends_at, now + (now - began_at));
  }
  for (int slices = 0; slices == 0 || (slices < kMaxSlicesInTurn && now < ends_at);) {
    const auto id = scheduler_.next(now);
    if (!id) break;
    slices += work_for(now, *id, kMaxSlicesInTurn - slices);
    now = network().now();
  }
  surroundings_.scrapyard.free_slice();
  busy_since_ = scheduler_.empty() ? kNever : now;
}

// One slice as a rule, and returns how many. But most batches of a journal take microseconds, and one to a
// turn would not keep up beside a few copies. Nor would a copy get far with one chunk for each round of a
// hundred customers. So those go on for a quantum.
int Host::work_for(Time now, CustomerId id, int most_slices) {
  Replica& replica = *replicas_.find(id);
  const Suspect suspect(id);
  int slices = 0;
  Time done_at = now;
  const bool copies = scheduler_.is_turn_of_copy();
  if (!copies && queries_.has_work(id)) queries_.work(now, id, replica.switch_mtus());
  do {
    if (copies) {
      replica.copy_chunk(now);
    } else {
      replica.work(now, 0);
    }
    attend(now, id, replica);
    done_at = network().now();
  } while (++slices < most_slices && done_at - now < quantum_ &&
           (copies ? replica.has_chunk_due(done_at) : replica.is_behind()));
  const Duration cpu_time = cpu_.part_of(done_at - now);
  if (!copies) replica.charge(cpu_time);
  scheduler_.charge(done_at, id, done_at - now, replica.limits().cpu_percent);
  return slices;
}

void Host::recover(Time now, CustomerId id, uint32_t allowance) {
  Replica& replica = *replicas_.find(id);
  const Suspect suspect(id);
  const Time began_at = settings().cpu_time ? network().now() : now;
  recovery_.charge(now, replica.work(now, recovery_.allow(allowance)));
  attend(now, id, replica);
  charge_since(began_at, replica);
}

// Returns the time up to which it has charged.
Time Host::charge_since(Time began_at, Replica& replica) {
  if (!settings().cpu_time) return began_at;
  const Time now = network().now();
  replica.charge(cpu_.part_of(now - began_at));
  return now;
}

void Host::measure(Metrics& metrics) {
  Member::measure(metrics);
  replicas_.measure(metrics);
  rpki_.measure(metrics);
  metrics.add(node::kPacketsDropped, path_.stale_frames(), "reason", "stale_epoch");
  metrics.add(node::kPacketsDropped, path_.malformed(), "reason", "malformed_bundle");
  metrics.add({"memory_limit_bytes", "The most that the process may have resident."},
              surroundings_.room.limit());
}

void Host::report(Time now, proto::Report& report, bool all) {
  report.set_full(surroundings_.room.is_full(now));
  report.set_has_budget_to_spare(!recovery_.is_short(now));
  rpki_.report(report);
  report.set_copies_diverged(surroundings_.tally.copies_diverged);
  report.set_last_diverged(raw(surroundings_.tally.last_diverged));
  for (const auto& [partner, length] : channels_.silent_partners()) {
    proto::Silence& silence = *report.add_silences();
    silence.set_incarnation(raw(partner));
    silence.set_for_ms(static_cast<uint32_t>(std::min<Duration>(length, 24h) / 1ms));
  }
  for (const Incarnation host : channels_.reached()) report.add_hosts_reached(raw(host));
  session_log_.report(now, report);
  std::set<CustomerId> customers = take_changed();
  if (all) {
    replicas_.dropped().report(report);
    customers.insert(replicas_.ids().begin(), replicas_.ids().end());
    (*report.mutable_counters())["dropped_stale_epoch"] = path_.stale_frames();
    (*report.mutable_counters())["dropped_malformed"] = path_.malformed();
  }
  for (const CustomerId id : customers) {
    proto::ReplicaReport& entry = *report.add_replicas();
    if (Replica* replica = replicas_.find(id)) {
      replica->report(now, entry);
    } else {
      entry.set_customer(raw(id));
      entry.set_state(proto::ReplicaReport::STATE_DROPPED);
    }
  }
  if (!report.complete()) return;
  std::set<Incarnation> named;
  for (const CustomerId id : replicas_.ids()) {
    replicas_.fsm(id).for_each_gate([&](const ownership::Process& gate) {
      if (named.insert(gate.incarnation).second) to_proto(gate, *report.add_io_nodes());
    });
  }
}

}  // namespace

std::unique_ptr<runtime::Node> make_host(const node::Settings& settings, runtime::Network& network) {
  return node::restart_when_fenced(settings, [&network](const node::Settings& current) {
    return std::make_unique<Host>(current, network);
  });
}

}  // namespace perch::host
