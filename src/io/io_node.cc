// An I/O node is the gate of some customers, and the standby of others. Their frames go
//
//   switch -> Inbound -> Dispatcher -> host,   and   host -> Outbound -> switch.
//
// What is here takes the leader's orders and the hosts' signals to each customer's ownership::GateFsm, and
// keeps the steering that those three go by in step with what it decides.

#include "io/io_node.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "config/admission_digest.h"
#include "config/bfd_timers.h"
#include "io/capacity_meter.h"
#include "io/counting/counter_keeper.h"
#include "io/datapath/inbound.h"
#include "io/datapath/neighbour_proxy.h"
#include "io/datapath/outbound.h"
#include "io/datapath/policer_debts.h"
#include "io/datapath/station_hints.h"
#include "io/diagnostics/captures.h"
#include "io/diagnostics/gate_stalls.h"
#include "io/handover/evpn_routes.h"
#include "io/label_log.h"
#include "io/report.h"
#include "io/site_clock.h"
#include "io/tables/table_receiver.h"
#include "io/underlay/path_users.h"
#include "node/agenda.h"
#include "node/dropped_customers.h"
#include "node/metrics.h"
#include "node/query.h"
#include "node/restarter.h"
#include "ownership/solo.h"
#include "ownership/timing.h"
#include "wire/arp.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;
using State = Customer::State;

// A gate that has been released relays until no frame has come for this long.
constexpr Duration kQuiet = 1s;

// For the owner to get the same config, and its shadow to confirm that. A change that wants the VNI of a
// circuit which has been removed waits for longer.
constexpr Duration kTimeForCease = 1s;

constexpr Duration kChunkPauseInOverload = 1ms;  // unless a datagram comes first

class IoNode final : public node::Member {
 public:
  IoNode(const node::Settings& settings, runtime::Network& network, fib::Fib& fib,
         std::function<void()> on_control_round)
      : Member(settings, proto::ROLE_IO, network),
        fib_(fib),
        on_control_round_(std::move(on_control_round)),
        egress_(network, settings.bundle_bytes, reachability_.mtus(), drops_) {
    egress_.follow(reachability_.advice());
    reachability_.set_detour_listener(settings.set_source_ports);
    fabric().let_deputy_renew(grantors_.deputy());
    fabric().give_credit([this] { egress_.flush(); });
  }

 private:
  void on_outside(Time now, const Datagram& datagram) override { inbound_.on_datagram(now, datagram); }
  void after_outside() override { inbound_.finish_group(); }
  [[nodiscard]] std::optional<runtime::Sender> sender_of(const Datagram& datagram) const override {
    return classifier_.sender_of(datagram.bytes);
  }
  void on_bundle(Time now, const node::Bundle& bundle) override;
  void on_order(Time now, const proto::FromController& order) override;
  void on_peer_message(Time now, runtime::StreamId stream, Bytes message) override {
    if (!evpn_routes_.on_bytes(now, stream, message)) network().close(stream);
  }
  void on_peer_closed(Time now, runtime::StreamId stream) override { evpn_routes_.on_closed(now, stream); }
  Time work(Time now, bool liveness_changed) override;
  void report(Time now, proto::Report& report, bool all) override;
  void measure(Metrics& metrics) override;

  void let_out(Time now, const node::Bundle& bundle, std::span<Outbound::Leaver> group);
  bool is_suppressed_arp(Time now, const Customer& customer, const wire::Record& record);
  void on_record_of_gate(Time now, const node::Bundle& bundle, const wire::Record& record);
  void on_signal(Time now, const node::Bundle& bundle, const wire::Record& record);
  void on_blame(Time now, const node::Link& host, const wire::RecordHeader& blame);
  void assign(Time now, const proto::Assign& order);
  void release(Time now, const proto::Release& order);

  Result<nlohmann::json> read_capture(Time now, const proto::Query& query);
  void read_counters(Time now, const proto::Query& query);
  void on_earlier_counts(const proto::EarlierCounts& order);

  Customer& find_or_add(CustomerId id);
  void forget(CustomerId id);
  void limit_deputy(Time now);
  void note_stall(Time now);
  void note_cut_off(Time now, const Customer& customer);
  void watch_gateways(Time now);
  void wake_watchers();
  void read_evpn_routes(Time now);
  void attend(Time now, Customer& customer);
  void note_use_of_paths(Time now, const Customer& customer);
  bool update_paths(Customer& customer);
  void watch_peers(Time now, Customer& customer);
  void follow_steering(Time now, Customer& customer);
  Time prolong_bfd(Time now, Customer& customer);
  Time retire(Time now, Customer& customer);
  [[nodiscard]] bool has_table_beyond_the_kernel() const;

  Drops drops_;
  Classifier classifier_;
  fib::Fib& fib_;
  std::function<void()> on_control_round_;
  Reachability reachability_{settings().self.node, network(), mix(raw(settings().self.incarnation)),
                             settings().linger};
  PathUsers path_users_{reachability_, fabric()};
  Egress egress_;
  Grantors grantors_{fib_, fabric(), [this] { egress_.flush(); }};
  Dispatcher dispatcher_{fabric(), network(), fib_, egress_, drops_};
  node::Agenda agenda_;
  BfdEngine bfd_{fabric(), network(), egress_, reachability_, agenda_, raw(settings().self.incarnation)};
  Inbound inbound_{fabric(), classifier_, dispatcher_, reachability_, bfd_, drops_};
  Outbound outbound_{egress_, dispatcher_, bfd_, drops_};
  std::array<Outbound::Leaver, Outbound::kGroup> leavers_{};
  EvpnRoutes evpn_routes_{settings(), network()};
  StationHints station_hints_{classifier_, dispatcher_, reachability_};
  Captures captures_;
  CounterKeeper counter_keeper_{fabric(),
                                [this](const proto::FromNode& message) { send_to_leader(message); }};
  CapacityMeter capacity_;
  SiteClock clock_;
  LabelLog labels_;
  Interruptions interruptions_;
  GateStalls stalls_;
  Time worked_at_{};
  absl::flat_hash_map<CustomerId, std::unique_ptr<Customer>> customers_;
  std::set<CustomerId> held_;       // those that are not dropped
  node::DroppedCustomers dropped_;  // the others
  std::set<CustomerId> with_bfd_;   // of those held: they cannot wait for a host that is busy
  Duration shortest_bfd_silence_ = Duration::max();  // for this thread, now or lately
  // All that is kept of a deleted customer. A restore may bring it back with a term that this node has left.
  struct LastTerm {
    Epoch epoch{};
    bool has_standby = false;
  };
  absl::flat_hash_map<CustomerId, LastTerm> forgotten_;
  TableReceiver tables_{fabric(), network(), fib_, drops_, agenda_, bfd_};
  bool is_leaderless_ = false;
  bool has_reported_late_packets_ = false;
};

void log_new_epoch(Customer& customer) {
  const Epoch epoch = customer.logged_epoch = customer.gate.epoch();
  const bool promoted = epoch != ownership::term_of(epoch);
  const char* usual = epoch == Epoch{} ? "left" : "started";
  spdlog::log(promoted ? spdlog::level::warn : spdlog::level::info,
              "event={} customer={} epoch={} pause_us={}", promoted ? "promoted" : usual, raw(customer.id),
              raw(epoch), customer.gate.last_pause() / 1us);
}

void pass_on(const proto::Assign& order, ownership::GateFsm& gate) {
  std::vector<Incarnation> unreached;
  for (const uint64_t host : order.unreached()) unreached.push_back(Incarnation{host});
  std::vector<ownership::Notice::Learner> learners;
  for (const proto::Process& host : order.learners())
    learners.push_back({Incarnation{host.incarnation()}, {host.address()}});
  gate.pass_on(std::move(unreached), std::move(learners));
}

// Those too that have lost a switch, as they were.
void keep_removed_circuits(Time now, Customer& customer, const Attachment& before) {
  if (customer.gate.epoch() == Epoch{} || customer.state == State::dropped) return;
  const auto keep_unless_whole = [&](const Circuit& circuit) {
    const Circuit* left = customer.attachment.find_circuit(circuit.vni);
    const auto is_left = [&](Endpoint its_switch) {
      return left != nullptr && left->find_switch(its_switch.address) != nullptr;
    };
    if (std::ranges::all_of(circuit.switches, is_left)) return;
    customer.removed_circuits.push_back({circuit, now + kTimeForCease});
    customer.removed_circuits.back().circuit.index = Circuit::kRemoved;
  };
  std::ranges::for_each(before.circuits(), keep_unless_whole);
  keep_unless_whole(before.core());
}

// `forwarding: host` is off, as packets then wait for hosts, and a crash loses some. Turn it on only to have
// every packet pass its sandbox. See journal/every-customer-has-a-table.md.
bool is_left_to_owner(const Customer& customer, const ownership::Steering& steering) {
  if (!customer.has_forwarding_host || customer.gate.is_recovering() || customer.table.is_overlaid)
    return false;
  if (steering.kind != Kind::open) return customer.is_left_to_owner || !customer.goes_by_table;
  return !steering.is_owner_in_doubt;
}

Customer& IoNode::find_or_add(CustomerId id) {
  auto& customer = customers_[id];
  if (customer) return *customer;
  customer =
      std::make_unique<Customer>(settings().self.incarnation, id, fabric(), settings().introducer.get());
  customer->lease.emplace(grantors_, customer->vrf);
  dropped_.add(id);
  if (const auto last = forgotten_.extract(id)) {
    ownership::Term term{{last.mapped().epoch}};
    if (last.mapped().has_standby) term.members.standby.emplace();
    customer->gate.assign(Time{}, term, std::nullopt);
    customer->gate.release(Time{}, term.members.end());
    proto::Term assigned;
    ownership::to_proto(term, assigned);
    customer->term = assigned.SerializeAsString();
  }
  return *customer;
}

// If anything still points at the customer, the leader is asked again.
void IoNode::forget(CustomerId id) {
  if (!dropped_.contains(id)) return;
  const Customer& customer = *customers_.at(id);
  if (dispatcher_.refers_to(customer) || customer.merge || customer.question || customer.capture) return;
  if (proto::Term last; last.ParseFromString(customer.term) && last.has_members())
    forgotten_[id] = {Epoch{last.members().epoch()}, last.members().has_standby()};
  dropped_.remove(id);
  agenda_.set(id, kNever);
  customers_.erase(id);
}

// A signal ends a group, so it keeps its place among the frames. A handover relies on that.
void IoNode::on_bundle(Time now, const node::Bundle& bundle) {
  grantors_.on_heard(*bundle.from);
  size_t size = 0;
  const auto send_group = [&] { let_out(now, bundle, std::span(leavers_).first(std::exchange(size, 0))); };
  for (Reader in(bundle.records); wire::has_entries(in);) {
    auto& [record, customer, circuit] = leavers_[size];
    if (!wire::read_record(in, record)) {
      drops_.count(Drop::malformed);
      break;
    }
    if (record.header.kind == wire::RecordKind::signal) {
      send_group();
      on_signal(now, bundle, record);
    } else if (record.header.kind == wire::RecordKind::last_words ||
               record.header.kind == wire::RecordKind::stuck) {
      send_group();
      on_blame(now, *bundle.from, record.header);
    } else if (wire::compares_paths(record.header.kind)) {
      send_group();
      bundle.from_host ? fabric().reject(node::Rejection::wrong_role)
                       : path_users_.comparison().on_record(now, *bundle.from, record);
    } else if (record.header.kind == wire::RecordKind::table) {
      if (const auto found = customers_.find(record.header.customer); found != customers_.end())
        tables_.on_record(now, *bundle.from, *found->second, record);
    } else if (wire::is_between_gates(record.header.kind)) {
      send_group();
      on_record_of_gate(now, bundle, record);
    } else if (const auto found = customers_.find(record.header.customer); found != customers_.end()) {
      customer = found->second.get();
      customer->prefetch();
      prefetch_line(&customer->gate);
      if (record.payload.size() == wire::kArpFrameBytes && is_suppressed_arp(now, *customer, record))
        continue;
      if (++size == leavers_.size()) send_group();
    } else {
      drops_.count(Drop::stale_epoch);
    }
  }
  send_group();
}

void IoNode::let_out(Time now, const node::Bundle& bundle, std::span<Outbound::Leaver> group) {
  outbound_.let_out_group(now, bundle, group);
  for (const auto& [record, customer, circuit] : group) {
    if (!wire::is_segment(record.header.kind)) continue;
    if (TableReceiver::on_segment(*customer, record.header.epoch) || customer->gate.needs_poll())
      agenda_.wake(customer->id);
  }
}

bool IoNode::is_suppressed_arp(Time now, const Customer& customer, const wire::Record& record) {
  const wire::RecordHeader& header = record.header;
  if (header.kind != wire::RecordKind::frame || header.port.vni != customer.attachment.core().vni)
    return false;
  // The whole site waits for a border's sessions.
  if (customer.attachment.is_border()) return false;
  const auto router = wire::target_of_request(wire::parse_ethernet(record.payload).value());
  return router && customer.attachment.is_core_neighbour(router->v4()) &&
         !reachability_.arp_pacer().admit_request(now, router->v4());
}

void IoNode::on_record_of_gate(Time now, const node::Bundle& bundle, const wire::Record& record) {
  if (record.header.kind == wire::RecordKind::flooding && !record.payload.empty() && !bundle.from_host)
    return counter_keeper_.on_record(now, bundle, record);
  const auto found = customers_.find(record.header.customer);
  if (found == customers_.end() || found->second->state == State::dropped)
    return drops_.count(Drop::stale_epoch);
  if (bundle.from_host) return fabric().reject(node::Rejection::wrong_role);
  Customer& customer = *found->second;
  if (record.header.kind == wire::RecordKind::flooding)
    return inbound_.on_flooding(now, customer, record.header.port);
  if (customer.gate.note_relayed(now, record.header.epoch)) attend(now, customer);
  inbound_.on_relayed(now, customer, {record.header.port, record.payload}, *bundle.from, record.header.epoch);
}

void IoNode::on_signal(Time now, const node::Bundle& bundle, const wire::Record& record) {
  auto signal = load<ownership::Signal>(record.payload);
  if (!signal) return drops_.count(Drop::malformed);
  const bool is_only_for_gates = std::holds_alternative<ownership::LeaveRequest>(*signal) ||
                                 std::holds_alternative<ownership::PledgeRequest>(*signal);
  if (bundle.from_host && is_only_for_gates) return fabric().reject(node::Rejection::wrong_role);
  // Frames that were let out before this must really have left before the gate can say that it has.
  outbound_.flush();
  // A host has nothing to say of a customer that this node was never given.
  if (!is_only_for_gates && !customers_.contains(record.header.customer)) return;
  Customer& customer = find_or_add(record.header.customer);
  customer.counter_transfer.on_signal(*signal);
  const auto* ack = std::get_if<ownership::LeaveAck>(&*signal);
  if (ack != nullptr && (!bundle.from_host || customer.gate.is_member(bundle.from->peer(), ack->term)))
    inbound_.on_leave_ack(now, customer, *ack);
  const auto* request = std::get_if<ownership::LeaveRequest>(&*signal);
  if (request != nullptr && request->term == Epoch{})
    return inbound_.on_question(now, customer, bundle.from->peer());
  if (request != nullptr && customer.gate.epoch() != Epoch{} &&
      request->term == ownership::term_of(customer.gate.epoch()))
    inbound_.tell_of_flooding(now, customer, *bundle.from);
  // Whether a path is clean matters only against another node's that is not, and is looked up only then.
  auto* check = std::get_if<ownership::StandbyCheck>(&*signal);
  if ((check != nullptr && check->paths.are_impaired()) ||
      (request != nullptr && request->paths.are_impaired()))
    update_paths(customer);
  if (check != nullptr) path_users_.discount_losses(now, bundle.from->incarnation(), check->paths);
  if (request != nullptr && request->is_for_paths &&
      request->term == ownership::term_of(customer.gate.epoch()) && !update_paths(customer))
    return;  // the path has mended
  customer.gate.on_signal(now, bundle.from->peer(), *signal);
  attend(now, customer);
}

void IoNode::on_blame(Time now, const node::Link& host, const wire::RecordHeader& blame) {
  const auto found = customers_.find(blame.customer);
  proto::Term assigned;
  if (found == customers_.end() || !assigned.ParseFromString(found->second->term)) return;
  Customer& customer = *found->second;
  const ownership::Term term = ownership::from_proto(assigned);
  if (!term.has_host(host.incarnation())) return;
  const Epoch epoch = customer.gate.epoch();
  const std::optional<ownership::Members> members = term.resolve(epoch);
  const bool endangers_others = members && epoch == members->epoch &&
                                members->owner.incarnation == host.incarnation() && members->shadow &&
                                ownership::host_of(members->shadow->node) == members->shadow->node;
  if (blame.kind == wire::RecordKind::last_words) {
    customer.crashes.on_last_words(now, host.incarnation(), endangers_others);
  } else {
    customer.crashes.on_hang(now, host.incarnation());
    if (endangers_others) customer.crashes.on_stuck(now, host.incarnation());
  }
  attend(now, customer);
}

void IoNode::on_order(Time now, const proto::FromController& order) {
  if (order.has_lead()) dispatcher_.set_io_nodes(order.lead().io_nodes());
  if (order.has_lead()) clock_.set(now, order.lead().unix_s());
  if (order.has_lead()) grantors_.on_lead(now, order.lead());
  if (order.has_scrape_counters()) counter_keeper_.scrape(now, order.scrape_counters(), held_);
  if (order.has_read_counters()) read_counters(now, order.read_counters());
  if (order.has_earlier_counts()) on_earlier_counts(order.earlier_counts());
  for (const uint32_t id : order.forget().customers()) forget(CustomerId{id});
  if (order.has_assign()) assign(now, order.assign());
  if (order.has_release()) release(now, order.release());
  if (order.has_switches()) reachability_.set_switches(now, order.switches());
  if (order.has_lead()) reachability_.set_io_nodes(order.lead().io_nodes());
  if (order.has_switches() && evpn_routes_.set_switches(now, order.switches())) {
    inbound_.flooding().disregard_leaves_of(evpn_routes_.config());
    agenda_.wake(held_);
  }
  if (order.has_path_checks()) reachability_.on_order(now, order.path_checks());
  if (order.has_flood_probes()) reachability_.flood_probes().send(order.flood_probes());
  if (order.has_stray_frames()) inbound_.on_stray_frames(now, order.stray_frames());
  if (order.has_query()) answer(order.query().id(), node::to_text(read_capture(now, order.query())));
}

void IoNode::assign(Time now, const proto::Assign& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  const ownership::Term term = ownership::from_proto(order.term());
  if (customer.state == State::deleted || term.members.epoch < customer.gate.latest_term()) return;

  const auto config = config_in(order);
  if (config && config->revision > customer.attachment.revision()) {
    if (customer.state != State::dropped) classifier_.remove(customer);
    if (config->customer.limits != customer.attachment.limits()) {  // debts from the old rates
      customer.data_policer = {};
      customer.control_policer = {};
    }
    collect_counts(customer);
    keep_removed_circuits(now, customer, std::exchange(customer.attachment, Attachment(*config)));
    classifier_.add(customer);
    customer.counters.configure(*config, clock_.unix_ms(now), order.disabled_circuits());
    configure_vrf(fib_, customer, *config);
    collect_counts(customer);  // the last of the circuits that are gone
    customer.lease->follow_vrf(customer.gate);
    customer.has_forwarding_host = config->site.forwarding == config::Forwarding::host;
    fabric().doubt_busy_peers(customer.has_forwarding_host);
    labels_.note(*config);
    customer.crashes.configure(*config);
    customer.gate.set_revision(config->revision);
    customer.gate.set_admission(config::admission_digest(*config));
    customer.bfd_silence = config::bfd_silence(*config);
    customer.gate.set_bfd_silence(customer.bfd_silence);
    with_bfd_.erase(customer.id);
    if (customer.bfd_silence != Duration::max()) with_bfd_.insert(customer.id);
    reachability_.gateways().configure(config->revision, config->site.core);
  } else if (customer.state == State::dropped) {
    // The leader takes this for the answer to an Assign that it sent without config, and sends that.
    return report_soon(customer.id);
  }
  customer.state = State::assigned;
  customer.term = order.term().SerializeAsString();
  customer.io_nodes.clear();
  term.for_each_term([&](const ownership::Members& each) {
    each.for_each_io_node(
        [&](const ownership::Process& node) { customer.io_nodes.push_back(node.incarnation); });
  });
  held_.insert(customer.id);
  dropped_.remove(customer.id);
  customer.counter_transfer.on_assign(term, settings().self.incarnation);
  counter_keeper_.on_assign(customer, term);
  if (config) counter_keeper_.name(customer, config->customer.name);
  customer.gate.keep_pledge(order.keeps_pledge());
  customer.crashes.set_short_hold(order.short_hold_s());
  evpn_routes_.on_order(now, customer, order);
  pass_on(order, customer.gate);
  customer.relieve_epoch = Epoch{order.relieve_epoch()};
  if (order.captured()) captures_.keep(now, customer);
  if (order.revision() != 0)
    customer.gate.limit_revision(Revision{order.revision()}, Time{order.outage_at_ns() * 1ns});
  customer.gate.assign(
      now, term, order.has_outage_ms() ? std::optional<Duration>(order.outage_ms() * 1ms) : std::nullopt,
      grantors_.leaders_leases(now, order));
  note_use_of_paths(now, customer);
  attend(now, customer);
}

void IoNode::release(Time now, const proto::Release& order) {
  Customer& customer = find_or_add(CustomerId{order.customer()});
  report_soon(customer.id);
  if (order.deleted()) dropped_.note_deletion(customer.id);
  if (customer.state == State::dropped || customer.state == State::deleted) return;
  if (order.deleted()) {
    customer.state = State::deleted;
    counter_keeper_.on_deletion(now, customer, clock_.unix_ms(now));
    customer.gate.pass_on_deletion();
    customer.drop_by = now + ownership::kShutdownGrace;
  } else if (customer.state == State::assigned && customer.gate.release(now, Epoch{order.started_epoch()})) {
    customer.state = State::released;
    customer.drop_by = now + ownership::kLongestRelay;
    customer.drop_at = {};
  }
  note_use_of_paths(now, customer);
  attend(now, customer);
}

Result<nlohmann::json> IoNode::read_capture(Time now, const proto::Query& query) {
  Customer& customer = find_or_add(CustomerId{query.customer()});
  if (!captures_.keep(now, customer))
    return fail("{} runs {} captures already", settings().self.node, Captures::kMost);
  return Captures::read(now, customer, query);
}

void IoNode::read_counters(Time now, const proto::Query& query) {
  if (query.what() != "policers") return counter_keeper_.read(now, query);
  proto::FromNode message;
  message.mutable_answer()->set_id(query.id());
  const auto found = customers_.find(CustomerId{query.customer()});
  if (found != customers_.end() && found->second->counter_transfer.is_readable()) {
    proto::Counts counts;
    write_policer_debts(network().now(), fib_, *found->second, counts);
    message.mutable_answer()->set_counts(counts.SerializeAsString());
  }
  send_to_leader(message);
}

void IoNode::on_earlier_counts(const proto::EarlierCounts& order) {
  const CustomerId id{order.customer()};
  if (!held_.contains(id)) return;
  customers_.at(id)->counter_transfer.on_order(order);
  agenda_.wake(id);
}

Time IoNode::work(Time now, bool liveness_changed) {
  if (inbound_.take_mostly_control() && on_control_round_) on_control_round_();
  note_stall(now);
  grantors_.poll(now);
  limit_deputy(now);
  const Time broadcast_at = outbound_.poll(now);
  outbound_.flush();
  reachability_.poll(now);
  watch_gateways(now);
  if (reachability_.take_change_of_mtus()) {
    fabric().set_switch_mtus(reachability_.mtus());
    fib_.set_switch_mtus(reachability_.mtus());
  }
  for (const CustomerId id : path_users_.poll(now)) agenda_.wake(id);
  if (liveness_changed) wake_watchers();
  if (fabric().take_stall()) agenda_.wake(with_bfd_);
  if (std::exchange(is_leaderless_, is_leaderless(now)) != is_leaderless(now)) agenda_.wake(held_);
  for (const auto& [its_switch, answered_at] : reachability_.take_returns()) {
    for (const CustomerId id : held_)
      inbound_.on_switch_back(now, *customers_.at(id), its_switch, answered_at);
  }
  for (const CustomerId id : inbound_.take_unheeded()) agenda_.wake(id);
  read_evpn_routes(now);
  const bool has_chunks = tables_.poll(now);
  for (const CustomerId id : agenda_.take_due(now)) attend(now, *customers_.at(id));
  const Time bfd_at = bfd_.poll(now);
  const Time routes_at = evpn_routes_.poll(now);
  if (evpn_routes_.has_news()) report_soon();
  const Time probe_at = reachability_.next_deadline();
  const runtime::Load load = network().load();
  const bool has_time_to_spare = !load.is_behind && !load.is_overloaded && !has_chunks;
  const Time fib_at = fib_.poll(has_time_to_spare) ? now : kNever;
  // An overload lasts until the node has time to spare, so tables must not take all of that.
  const Time chunks_at = !has_chunks ? kNever : load.is_overloaded ? now + kChunkPauseInOverload : now;
  const Time frames_at = std::min({inbound_.poll(now), dispatcher_.poll(now)});
  inbound_.answer_questions([this](CustomerId id) { return network().drained_of(id); });
  if (dispatcher_.has_been_late() && !has_reported_late_packets_) report_soon();
  return std::min({fib_at, chunks_at, frames_at, agenda_.next(), captures_.poll(now), probe_at, broadcast_at,
                   routes_at, bfd_at, counter_keeper_.poll(now, clock_.unix_ms(now), !is_leaderless_)});
}

// A kernel program forwards on for as long as the deputy keeps its leases.
void IoNode::note_stall(Time now) {
  const Time worked_at = std::exchange(worked_at_, now);
  const Time covered_until = grantors_.deputy()->take_cover(now);
  const auto gates_since = [this](Time from) {
    std::vector<CustomerId> ids;
    for (const CustomerId id : held_) {
      const Customer& customer = *customers_.at(id);
      if (customer.is_gate() && customer.opened_at <= from) ids.push_back(id);
    }
    return ids;
  };
  const bool has_kernel_program = settings().fast_path_fault != nullptr;
  if (stalls_.note(now, has_kernel_program ? covered_until : worked_at, gates_since)) report_soon();
}

// If it has ceased to be the gate, another has taken over, and only that one knows when.
void IoNode::note_cut_off(Time now, const Customer& customer) {
  const ownership::Steering steering = customer.gate.steering();
  if (steering.kind != ownership::Steering::Kind::open) return stalls_.forget(customer.id);
  const bool is_cut_off = customer.vrf && !customer.vrf->has_lease(now) &&
                          fabric().liveness(steering.owner->incarnation) >= ownership::Liveness::down;
  if (stalls_.note(now, customer.id, is_cut_off)) report_soon();
}

// If this thread stalls now, the failover that saves a BFD session must find the deputy's leases over.
void IoNode::limit_deputy(Time now) {
  const Duration patience = node::StarvationWatch::patience(std::min<Duration>(shortest_bfd_silence_, 1h));
  grantors_.deputy()->ask_until(now - fabric().stretched(ownership::kHeartbeat) + patience -
                                ownership::with_clock_margin(fabric().stretched(ownership::kLease)));
}

void IoNode::watch_gateways(Time now) {
  for (const Ipv4Address gateway : reachability_.gateways().poll(now)) {
    reachability_.arp_pacer().note_silence(now, gateway);
    for (const CustomerId id : held_) {
      const Customer& customer = *customers_.at(id);
      if (customer.steering != Kind::open) continue;
      const wire::Port port{customer.attachment.core().vni, gateway};
      fabric().add(*customer.target.link, {wire::RecordKind::silent_gateway, id, customer.target.epoch, port},
                   0);
    }
  }
}

void IoNode::read_evpn_routes(Time now) {
  for (const CustomerId id : evpn_routes_.take_contested()) agenda_.wake(id);
  station_hints_.pass_on(now, evpn_routes_);
}

void IoNode::wake_watchers() {
  const auto has_changed = [this](const node::Watch& watch) { return fabric().has_changed(*watch); };
  for (const CustomerId id : held_) {
    if (std::ranges::any_of(customers_.at(id)->watches, has_changed)) agenda_.wake(id);
  }
}

void IoNode::attend(Time now, Customer& customer) {
  if (now >= customer.unheeded_until) customer.unheeding_switch = {};
  std::erase_if(customer.removed_circuits, [&](const auto& removed) { return now >= removed.until; });
  const Time forget_at = customer.removed_circuits.empty() ? kNever : customer.removed_circuits.front().until;
  const Time retire_at = retire(now, customer);
  const Duration hosts_silence = bfd_.follow(now, customer) ? Duration::max() : customer.bfd_silence;
  customer.gate.set_hosts_bfd_silence(hosts_silence);
  customer.crashes.set_bfd_silence(hosts_silence);
  const Time crashes_at = customer.crashes.poll(now);
  const Time starvation_at =
      customer.starvation.poll(now, hosts_silence, customer.watches, customer.io_nodes);
  if (auto paths = path_users_.take_new_paths(customer.id)) customer.gate.set_paths(*std::move(paths));
  customer.gate.set_leaderless(is_leaderless_);
  if (customer.relieve_epoch != Epoch{}) customer.gate.relieve_gate(now, customer.relieve_epoch);
  const std::optional<Time> open_at = inbound_.postpones_opening(
      now, customer, [this] { return network().drained_at(runtime::Socket::outside); });
  customer.gate.await_table(TableReceiver::awaited_until(now, customer) > now);
  const Time gate_at = open_at ? *open_at : customer.gate.poll(now, dispatcher_.can_hold(customer));
  interruptions_.note(now, customer.id, customer.gate.steering(), customer.has_table_in_force(now), fabric(),
                      customer.seen);
  if (customer.gate.epoch() != customer.logged_epoch) {
    collect_counts(customer);  // before they are cleared, or become final
    const bool has_promoted = ownership::term_of(customer.gate.epoch()) == customer.logged_epoch;
    customer.fault_at = has_promoted ? std::optional(now - customer.gate.last_failover()) : std::nullopt;
    log_new_epoch(customer);
    note_use_of_paths(now, customer);
    update_paths(customer);
  }
  watch_peers(now, customer);
  const Time table_at = tables_.follow_gate(now, customer);
  follow_steering(now, customer);
  note_cut_off(now, customer);
  bfd_.follow(now, customer);
  if (const Duration silence = customer.own_bfd_silence(); silence < shortest_bfd_silence_) {
    shortest_bfd_silence_ = silence;
    limit_deputy(now);
  }
  const Time data_at = customer.awaits_announcements ? customer.opened_at + Merge::kAnnouncedWithin : kNever;
  const Time evpn_at = evpn_routes_.follow(now, customer);
  dispatcher_.review(customer);
  const Time bypass_at = customer.bypass ? customer.bypass->poll(now) : kNever;
  if (bypass_at == kNever || !customer.is_gate()) customer.bypass.reset();
  customer.counter_transfer.follow_gate(now, customer.gate.epoch(),
                                        customer.steering == Kind::hold && customer.state == State::assigned,
                                        clock_.unix_ms(now));
  customer.counter_transfer.doubt_silent_terms(fabric());

  agenda_.set(customer.id, std::min({gate_at, table_at, data_at, evpn_at, forget_at, retire_at, crashes_at,
                                     starvation_at, bypass_at, prolong_bfd(now, customer)}));

  if (std::string news = report_of(customer).SerializeAsString(); news != customer.reported) {
    customer.reported = std::move(news);
    report_soon(customer.id);
  }
}

// Without its lease the gate may have been replaced, and would draw the switches from its successor.
Time IoNode::prolong_bfd(Time now, Customer& customer) {
  if (!customer.gate.awaits_leader() || !customer.has_table_in_force(now) || customer.bfd.is_whole)
    return kNever;
  const Time again_at = customer.bfd_grace.poll(
      now, [&](const wire::Frame& frame) { send_for_sandbox(now, egress_, customer, frame); });
  egress_.flush();
  return again_at;
}

// After any change of the customer's config, term or epoch.
void IoNode::note_use_of_paths(Time now, const Customer& customer) {
  path_users_.set(now, customer.id, use_of_paths(customer, settings().self.incarnation));
}

// Returns whether they are impaired.
bool IoNode::update_paths(Customer& customer) {
  ownership::SwitchPaths paths = path_users_.paths_of(customer.id);
  const bool are_impaired = paths.are_impaired();
  customer.gate.set_paths(std::move(paths));
  return are_impaired;
}

void IoNode::watch_peers(Time now, Customer& customer) {
  std::vector<node::Watch> watches;
  if (customer.state != State::dropped)
    customer.gate.for_each_peer(
        now, [&](const ownership::Process& peer) { watches.push_back(fabric().watch(peer)); });
  customer.watches = std::move(watches);
}

void IoNode::follow_steering(Time now, Customer& customer) {
  const ownership::Steering steering = customer.gate.steering();
  if (customer.steering != Kind::open && steering.kind == Kind::open && customer.gate.is_new_gate() &&
      customer.opened_in != ownership::term_of(steering.epoch)) {
    customer.opened_in = ownership::term_of(steering.epoch);
    if (customer.steering != Kind::closed) ++customer.turns;
    inbound_.on_opened(now, customer);
  }
  if (customer.steering != Kind::closed && steering.kind == Kind::closed) ++customer.turns;
  if (steering.kind == Kind::open) customer.left_at = {};
  if (customer.merge) customer.merge->await_announcements(customer.gate.awaits_owner());
  customer.awaits_announcements =
      customer.merge && customer.gate.awaits_owner() && now < customer.opened_at + Merge::kAnnouncedWithin;
  if (steering.kind == Kind::relay && customer.left_at == Time{}) customer.left_at = now;
  const bool was_gate = customer.is_gate();
  customer.steering = customer.state == State::dropped ? Kind::closed : steering.kind;
  if (was_gate && !customer.is_gate()) reachability_.set_echo_address(customer.id, std::nullopt);
  if (!was_gate && customer.is_gate())
    reachability_.set_echo_address(customer.id, customer.attachment.core().addresses.front().v4());
  if (!customer.is_gate()) outbound_.forget(customer);

  // The gate lists each of these among its peers, so the link outlives this Watch.
  const auto link_to = [&](const ownership::Process& peer) { return fabric().watch(peer).get(); };
  const ownership::Steering onward = customer.gate.onward_steering();
  customer.relays_backlog = onward.kind == Kind::relay && customer.state != State::dropped;
  if (customer.relays_backlog) customer.target = {link_to(*onward.owner), onward.epoch};
  customer.is_owner_in_doubt = steering.is_owner_in_doubt;
  customer.has_recovering_owner = customer.gate.is_recovering() && customer.gate.expects_lease(now);
  customer.is_left_to_owner = is_left_to_owner(customer, steering);
  if (customer.steering == Kind::open || customer.steering == Kind::relay)
    customer.target = {link_to(*steering.owner), steering.epoch};
}

// Drops a customer that is needed here no longer, when its time has come.
Time IoNode::retire(Time now, Customer& customer) {
  if (customer.state == State::assigned || customer.state == State::dropped) return kNever;
  if (customer.state == State::deleted) {
    // The owner has yet to tell the peers, and the gate before this one may have left.
    const bool is_needed = customer.gate.has_live_host() || customer.gate.is_pursuing_term(now);
    customer.drop_at = is_needed ? customer.drop_by : now;
    const std::optional<Time> ask_at = is_needed ? std::nullopt : customer.gate.await_farewells(now);
    if (ask_at && now < customer.drop_by) return *ask_at;
  } else if (now >= customer.drop_at && customer.gate.state() == ownership::GateFsm::State::left) {
    const bool quiet = customer.drop_at != Time{} && customer.packets == 0 && !customer.awaits_fabric;
    if (!quiet)
      customer.drop_at = std::min(now + kQuiet, std::max(customer.drop_by, customer.unheeded_until));
    collect_counts(customer);
    customer.packets = 0;
  }
  if (now < customer.drop_at) return customer.drop_at;
  if (customer.state == State::released && customer.counter_transfer.has_counts()) return kNever;

  if (customer.state == State::deleted) customer.gate.release(now, Epoch{~0u});
  classifier_.remove(customer);
  labels_.let_go(now, customer.id);
  if (customer.vrf) customer.vrf->clear();
  counter_keeper_.on_drop(now, customer, clock_.unix_ms(now));
  customer.attachment = {};
  customer.remove_vrf();
  dispatcher_.cancel_review(customer);
  customer.lease->follow_vrf(customer.gate);
  tables_.forget(customer);
  bfd_.forget(customer);
  customer.counter_transfer.discard();
  customer.state = State::dropped;
  customer.watches.clear();
  note_use_of_paths(now, customer);
  held_.erase(customer.id);
  with_bfd_.erase(customer.id);
  dropped_.add(customer.id);
  return kNever;
}

void IoNode::measure(Metrics& metrics) {
  Member::measure(metrics);
  interruptions_.measure(metrics);
  dropped_.measure(metrics);
  dispatcher_.measure(metrics);
  reachability_.measure(metrics);
  evpn_routes_.measure(metrics);
  tables_.measure(metrics);
  bfd_.measure(metrics);
  for (const CustomerId id : held_) collect_counts(*customers_.at(id));
  measure_tables(fib_, drops_, metrics);
  metrics.add({"frames_admitted_total", "Frames that came from outside for a customer."},
              inbound_.admitted());
  metrics.add({"gates", "Customers that this I/O node holds, as their gate or their standby."}, held_.size());
}

// Under `forwarding: host` that costs nothing.
bool IoNode::has_table_beyond_the_kernel() const {
  return fib_.overflow().used() != 0 && std::ranges::any_of(held_, [&](CustomerId id) {
           const Customer& customer = *customers_.at(id);
           return customer.vrf && customer.vrf->has_overflowed() && !customer.has_forwarding_host;
         });
}

void IoNode::report(Time now, proto::Report& report, bool all) {
  reachability_.report(report);
  stalls_.report(now, report);
  interruptions_.report(now, report);
  evpn_routes_.report(now, report, all);
  report.set_table_bytes(fib_.used_bytes() + fib_.overflow().used());
  report.set_table_capacity_bytes(fib_.capacity_bytes());
  if (settings().fast_path_fault && report.fast_path_fault().empty() && has_table_beyond_the_kernel())
    report.set_fast_path_fault(
        "some customers' tables do not fit in fast_path_mb; raise it, or add an I/O node");
  std::set<CustomerId> customers = take_changed();
  if (all) labels_.forget_expired(now);
  if (report.complete()) labels_.report(report);
  if (report.complete()) grantors_.on_new_leader();
  if (report.complete()) counter_keeper_.on_new_leader();
  if (all) {
    shortest_bfd_silence_ = Duration::max();
    for (const CustomerId id : with_bfd_)
      shortest_bfd_silence_ = std::min(shortest_bfd_silence_, customers_.at(id)->own_bfd_silence());
    inbound_.report(report);
    dropped_.report(report);
    customers.insert(held_.begin(), held_.end());
    (*report.mutable_counters())["owner_doubts"] = interruptions_.doubts();
    for (const auto& [reason, count] : drops_by_reason(fib_, drops_))
      (*report.mutable_counters())[fmt::format("dropped_{}", reason)] = count;
  }
  uint64_t packets_per_s = 0;
  for (const CustomerId id : customers) {
    Customer& customer = find_or_add(id);
    proto::GateReport& entry = *report.add_gates() = report_of(customer);
    if (report.complete() && customer.state == State::assigned)
      entry.mutable_term()->ParseFromString(customer.term);
    if (customer.fault_at && entry.recovering() && customer.gate.epoch() == customer.logged_epoch)
      entry.set_fault_ms_ago(static_cast<uint32_t>(std::min<Duration>(now - *customer.fault_at, 24h) / 1ms));
    if (tables_.may_move_table(customer)) agenda_.wake(id);
    collect_counts(customer);
    customer.counter_transfer.report_counts(now, entry);
    entry.set_packets_per_s(customer.meter.per_s(now, customer.packets, figures_interval() / 2));
    packets_per_s += entry.packets_per_s();
  }
  if (all && !report.complete() && settings().take_busy_share) {
    const double busy = settings().take_busy_share();
    // The packets that an overloaded node sheds are counted too, and cost it little.
    if (!network().load().is_overloaded) capacity_.note(packets_per_s, busy);
  }
  report.set_measured_capacity_pps(capacity_.capacity_pps());
  report.set_is_measured_under_load(capacity_.is_loaded());
  report.set_has_late_packets(has_reported_late_packets_ = dispatcher_.take_lateness());
  report.set_has_standing_queue(network().load().is_overloaded);
  if (settings().is_kernel_overloaded && settings().is_kernel_overloaded()) report.set_overloaded(true);
}

}  // namespace

std::unique_ptr<runtime::Node> make_io_node(const node::Settings& settings, runtime::Network& network,
                                            std::shared_ptr<fib::Fib> fib,
                                            std::function<void()> on_control_round) {
  if (!fib) fib = std::make_shared<fib::Fib>();
  return node::restart_when_fenced(settings,
                                   [&network, fib = std::move(fib),
                                    on_round = std::move(on_control_round)](const node::Settings& current) {
                                     return std::make_unique<IoNode>(current, network, *fib, on_round);
                                   });
}

}  // namespace perch::io
