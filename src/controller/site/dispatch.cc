#include "controller/site/dispatch.h"

#include "bgp/peer_config.h"
#include "config/admission_digest.h"
#include "config/asbrs.h"
#include "config/bfd_timers.h"
#include "config/internet.h"
#include "config/shared.h"
#include "controller/site/border_pairs.h"
#include "controller/site/leases.h"
#include "controller/site/outages.h"

namespace perch::controller {
namespace {

// Lead and urgent terms queue behind this much at most.
constexpr size_t kMaxBacklogBytes = 1 << 20;

// By then a standby that hears no controller is being replaced, if any other node will do.
constexpr Duration kWaitForStandby = 3s;

Revision reported_revision(const Link& link) {
  if (link.released) return {};
  if (link.replica) return Revision{link.replica->assigned_revision()};
  return Revision{link.gate ? link.gate->assigned_revision() : 0};
}

class Dispatcher {
 public:
  Dispatcher(Cell& cell, Customer& customer)
      : cell_(cell), customer_(customer), term_(*customer.committed.term) {
    if (const Members* members = term_.find(customer.active)) serving_ = members->host_at(customer.active);
    for (const auto& [seat, move] : customer.moves) {
      if (seat != Seat::gate && move.phase != Phase::queued) learners_.push_back(&move.to);
    }
  }

  bool run() {
    for_each_member(term_, [this](const Process& member) { assign(member); });
    for (const Process* learner : learners_) assign(*learner);
    // A node may yet turn out to be in a term that etcd has lost.
    if (cell_.era.is_gathering) return complete_;
    for (auto& [name, link] : customer_.links) {
      // While a customer is in trouble, any copy may turn out to be the last. An I/O node has none, and must
      // not be kept by trouble that never ends.
      if (customer_.stuck_since && !(link.gate && customer_.keeps_crashing())) continue;
      // A node refuses to be released from a term that is not known to be over.
      const bool is_news = !link.released || link.released_below < started();
      if (is_news && !is_needed(link.process)) release(link);
    }
    return complete_;
  }

 private:
  [[nodiscard]] Epoch started() const {
    return customer_.keeps_crashing() ? term_.oldest().epoch
                                      : ownership::term_of(customer_.committed.started);
  }

  // By the term that is about to be committed, too.
  [[nodiscard]] bool is_needed(const Process& process) const {
    bool needed =
        std::ranges::any_of(customer_.moves, [&](auto& entry) { return entry.second.to == process; });
    for_each_member(term_, [&](const Process& member) { needed |= member == process; });
    return needed || customer_.in_any_term(process);
  }

  const Node* reachable(const Process& process) {
    const Node* node = cell_.fleet.running(process);
    if (!node || node->stream == runtime::StreamId{}) return nullptr;
    if (cell_.network.backlog(node->stream) < kMaxBacklogBytes) return node;
    complete_ = false;
    return nullptr;
  }

  [[nodiscard]] const Process* source_for(const Process& host) const {
    for (const auto& [seat, move] : customer_.moves) {
      if (move.to == host && move.source && cell_.fleet.up(*move.source)) return &*move.source;
    }
    return nullptr;
  }

  // Rule 8 of ownership. If one rack held the owner, the standby and the controllers' majority, nobody could
  // give the shadow the customer after its loss. With any one controller there, that could take an election,
  // which outlasts BFD. The pledge makes a loss of gate and shadow wait for proof instead, so for that lesser
  // risk it is held only if no one rack has those two.
  [[nodiscard]] bool would_lose_pledges_and_leader() const {
    const Members& members = term_.members;
    const Node* owner = cell_.fleet.running(members.owner);
    const Node* standby = members.standby ? cell_.fleet.running(*members.standby) : nullptr;
    if (!owner || !standby || owner->record.rack != standby->record.rack) return false;
    if (cell_.vital_racks.contains(owner->record.rack)) return true;
    const Node* gate = cell_.fleet.running(members.gate);
    const Node* shadow = members.shadow ? cell_.fleet.running(*members.shadow) : nullptr;
    return cell_.controller_racks.contains(owner->record.rack) && gate && shadow &&
           gate->record.rack != shadow->record.rack;
  }

  [[nodiscard]] bool awaits_pledge_at(const Node& node) const {
    return customer_.needs_pledge && customer_.running() && customer_.running()->gate == node.process();
  }

  [[nodiscard]] bool is_go_between(const Node& node) const {
    return !customer_.unreached.empty() && serving_ && term_.find(customer_.active)->gate == node.process();
  }

  [[nodiscard]] Orders orders_for(const Node& node) const {
    Orders orders{.revision = customer_.committed.revision,
                  .term = term_.members.epoch,
                  .earlier = term_.earlier.size()};
    const Members* running = customer_.relief_since ? term_.find(customer_.active) : nullptr;
    if (running && running->standby == node.process()) orders.relieve_epoch = customer_.active;
    orders.keeps_pledge =
        node.record.role == Role::io && (would_lose_pledges_and_leader() || awaits_pledge_at(node));
    if (node.record.role == Role::io) {
      orders.short_hold_s = customer_.short_hold_s;
      orders.mac_sequence_floor = customer_.mac_moves.floor();
      if (!is_go_between(node)) return orders;
      orders.unreached = customer_.unreached;
      for (const Process* learner : learners_) orders.learners.push_back(learner->incarnation);
      return orders;
    }
    if (serving_) orders.serving = customer_.active;
    if (const Process* source = source_for(node.process())) orders.copy_from = source->incarnation;
    for (const Process* learner : learners_) orders.learners.push_back(learner->incarnation);
    return orders;
  }

  // A standby that admits other frames than its gate waits for longer than BFD does before it takes over. So
  // it gets such a change first. Changes that follow each other closely do not keep the other members
  // waiting.
  bool awaits_standby(const Process& process, const Link& link, Orders orders) {
    const std::optional<Process>& standby = term_.members.standby;
    if (!link.orders || !standby || process == *standby || term_.find(customer_.active) != &term_.members)
      return false;
    orders.revision = link.orders->revision;
    const Node* node = cell_.fleet.running(*standby);
    const Link* standbys = customer_.link(*standby);
    if (orders != link.orders || !node || !standbys || reported_revision(*standbys) > orders.revision)
      return false;
    return cell_.now() < std::min(customer_.revised_at, node->heard_at) + kWaitForStandby &&
           config::bfd_silence(router()) != Duration::max() && link.admission != admission();
  }

  void assign(const Process& process) {
    const Node* node = reachable(process);
    if (!node) return;
    const Orders orders = orders_for(*node);
    Link& link = customer_.links[node->name()];
    if (link.orders == orders) return;
    // Until a host confirms a Release, we could not tell its reports of the old copy from those of a new one.
    if (link.released && node->record.role == Role::host) return;
    if (awaits_standby(process, link, orders)) {
      complete_ = false;
      return;
    }

    proto::FromController message;
    proto::Assign& assign = *message.mutable_assign();
    assign.set_customer(raw(customer_.id));
    if (reported_revision(link) != orders.revision) {
      add_config(assign);
      link.admission = admission();
    }
    to_proto(term_, *assign.mutable_term());
    assign.set_short_hold_s(orders.short_hold_s);
    assign.set_mac_sequence_floor(raw(orders.mac_sequence_floor));
    assign.set_keeps_pledge(orders.keeps_pledge);
    assign.set_relieve_epoch(raw(orders.relieve_epoch));
    node->record.role == Role::io ? fill_for_gate(assign, *node) : fill_for_host(assign, *node);
    send(cell_, node->stream, message);

    if (node->record.role == Role::host) customer_.given_to[process.node] = process.incarnation;
    link.process = process;
    if (!link.orders || link.orders->term != orders.term)
      link.term_sent_at = cell_.fleet.listening_time(cell_.now());
    link.orders = orders;
    link.released = false;
  }

  void fill_for_host(proto::Assign& assign, const Node& host) const {
    if (const Process* source = source_for(host.process())) to_proto(*source, *assign.mutable_copy_from());
    if (const auto outage = outage_of_told_peers(customer_, host.heard_at)) {
      assign.mutable_untold()->mutable_digests()->Assign(customer_.untold.begin(), customer_.untold.end());
      assign.set_told_outage_ms(static_cast<uint32_t>(*outage / 1ms));
      assign.set_outage_at_ns(host.report_sent_at_ns);
    }
    if (config::is_border_name(customer_.name())) list_clients(assign, host);
    for (const Process* learner : learners_) to_proto(*learner, *assign.add_learners());
    if (!serving_) return;
    to_proto(*serving_, *assign.mutable_serving());
    assign.set_serving_epoch(raw(customer_.active));
  }

  // See border/restart.h.
  void list_clients(proto::Assign& assign, const Node& host) const {
    assign.set_outage_at_ns(host.report_sent_at_ns);
    const config::Site& site = *customer_.committed.site;
    const auto address = customer_.committed.stored->config.identity.address;
    const bgp::PeerKey border{site.core.vni, IpAddress::from(address.value_or(Ipv4Address{}))};
    const PairNumber pair = customer_.committed.stored->config.pair();
    // A deleted customer is among these until that is committed.
    for (const auto& [id, client] : cell_.customers) {
      if (!client.committed.stored || client.keeps_crashing() || client.is_border()) continue;
      const config::Customer& config = client.committed.stored->config;
      if (config.pair() != pair && !former_pairs(client, cell_).contains(pair)) continue;
      proto::Assign::Client& listed = *assign.add_clients();
      listed.set_address(config.identity.address.value_or(Ipv4Address{}).value);
      // A router that stays away keeps a client recovering long after the border has had its table.
      const auto since_told = outage_of_told_peers(client, host.heard_at);
      const bool was_told = since_told && std::ranges::count(client.untold, border.digest()) == 0;
      listed.set_outage_ms(
          static_cast<uint32_t>((was_told ? *since_told : longest_outage(client, host.heard_at)) / 1ms));
      for (const auto each : config::imported_targets(site, config)) listed.add_import_targets(raw(each));
      for (const auto each : config::exported_targets(site, config)) listed.add_export_targets(raw(each));
    }
  }

  void fill_for_gate(proto::Assign& assign, const Node& gate) const {
    if (is_go_between(gate)) {
      for (const Incarnation host : customer_.unreached) assign.add_unreached(raw(host));
      for (const Process* learner : learners_) to_proto(*learner, *assign.add_learners());
      term_.members.for_each_host([&](const Process& host) { to_proto(host, *assign.add_learners()); });
    }
    for (const uint32_t age : customer_.mac_moves.ms_ago(cell_.now())) assign.add_mac_moves_ms_ago(age);
    add_earlier_leases(cell_, term_, assign);
    for (const config::Circuit& circuit : customer_.committed.stored->config.circuits) {
      if (circuit.shutdown) (*assign.mutable_disabled_circuits())[raw(circuit.vni)] = circuit.name;
    }
    assign.set_captured(cell_.now() < customer_.captured_until);
    // Any term but the first may follow one that served unseen.
    if (term_.members.epoch == ownership::kFirstEpoch && customer_.committed.started == Epoch{}) return;
    assign.set_outage_ms(static_cast<uint32_t>(longest_outage(customer_, gate.heard_at) / 1ms));
    assign.set_outage_at_ns(gate.report_sent_at_ns);
    assign.set_revision(raw(customer_.committed.revision));
  }

  const config::Router& router() {
    if (router_) return *router_;
    const Customer::Committed& committed = customer_.committed;
    router_ = config::router_of(customer_.id, committed.revision, *committed.site, committed.stored->config);
    // Only a border needs its peers, and their passwords.
    if (router_->site.borders && !router_->border()) config::keep_only_asbrs(*router_->site.borders);
    return *router_;
  }

  uint64_t admission() {
    if (admission_ == 0) admission_ = config::admission_digest(router());
    return admission_;
  }

  void add_config(proto::Assign& assign) {
    if (config_.empty()) {
      TaggedSaver out(config_);
      out(router());
      config_format_ = out.needed();
    }
    assign.set_config(config_.data(), config_.size());
    assign.set_config_format(raw(config_format_));
  }

  void release(Link& link) {
    const Node* node = reachable(link.process);
    if (!node) return;
    proto::FromController message;
    message.mutable_release()->set_customer(raw(customer_.id));
    message.mutable_release()->set_started_epoch(raw(started()));
    send(cell_, node->stream, message);
    link.orders.reset();
    link.released = true;
    link.released_below = started();
  }

  Cell& cell_;
  Customer& customer_;
  const Term& term_;
  const Process* serving_ = nullptr;
  std::vector<const Process*> learners_;
  std::optional<config::Router> router_;
  uint64_t admission_ = 0;
  Buffer config_;
  Format config_format_{};
  bool complete_ = true;
};

void send_committed_switches(Cell& cell) {
  const auto& committed = cell.committed_switches;
  for (auto& [name, node] : cell.fleet.nodes()) {
    if (node.record.role != Role::io || node.switches_sent == committed.version) continue;
    if (node.stream == runtime::StreamId{} || cell.network.backlog(node.stream) >= kMaxBacklogBytes) continue;
    send(cell, node.stream, committed.message);
    node.switches_sent = committed.version;
  }
}

}  // namespace

void send(Cell& cell, runtime::StreamId stream, const proto::FromController& message) {
  if (stream == runtime::StreamId{}) return;
  std::string bytes = message.SerializeAsString();
  // Two messages in a row are read as one, which spares a copy of a large one.
  if (proto::FromController stamp; cell.ledger.locate_last_commit(*stamp.mutable_committed()))
    stamp.AppendToString(&bytes);
  cell.network.send(stream, bytes_of(bytes));
}

bool dispatch(Cell& cell, Customer& customer) {
  if (customer.deleted || !customer.committed.term) return true;
  return Dispatcher(cell, customer).run();
}

void send_switches(Cell& cell) {
  // The controllers may have lost their disks. The nodes keep their switches and EVPN peers until the
  // restore.
  if (!cell.site) return;
  const uint64_t version = cell.switches.version();
  if (std::exchange(cell.committed_switches.next_version, version) != version) {
    cell.ledger.then([&cell, version, switches = cell.switches.to_proto()](Outcome outcome) {
      if (outcome != Outcome::committed) return;
      cell.committed_switches.version = version;
      *cell.committed_switches.message.mutable_switches() = switches;
      send_committed_switches(cell);
    });
  }
  send_committed_switches(cell);
}

void send_deletion(Cell& cell, const Node& node, CustomerId id) {
  proto::FromController message;
  message.mutable_release()->set_customer(raw(id));
  message.mutable_release()->set_deleted(true);
  send(cell, node.stream, message);
}

}  // namespace perch::controller
