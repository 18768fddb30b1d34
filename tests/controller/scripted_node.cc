#include "scripted_node.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "../sim/cheap_credentials.h"
#include "base/tagged_archive.h"
#include "config/route_targets.h"
#include "ownership/promotion_proof.h"
#include "ownership/timing.h"

namespace perch::controller::test {
namespace {

using Replica = proto::ReplicaReport;

constexpr Duration kStep = 20ms;
constexpr Duration kDown = 400ms;

uint64_t size_of(const config::Router& router) {
  return 64'000 + router.customer.expected_routes * ScriptedNode::kBytesPerRoute;
}

}  // namespace

ScriptedNode::ScriptedNode(proto::Hello hello, const std::vector<Endpoint>& controllers,
                           sim::Machine& machine, Stage& stage)
    : self_(ownership::from_proto(hello.process())),
      is_gate_(hello.role() == proto::ROLE_IO),
      machine_(machine),
      stage_(stage),
      link_(std::move(hello), controllers, machine) {
  stage.nodes[self_.incarnation] = this;
}

// ---- Orders

void ScriptedNode::on_message(runtime::StreamId stream, Bytes message) {
  if (stage_.deaf_to_leader.contains(self_.node)) return;
  const auto order = link_.owns(stream) ? link_.on_message(stream, message) : std::nullopt;
  if (!order) return;
  if (order->has_lead()) recovery_share_ = order->lead().recovery_updates_per_s();
  if (order->has_lead()) filter_.on_lead(order->lead());
  if (order->has_lead() && stage_.on_hosts_lead && self_.node.starts_with("host"))
    stage_.on_hosts_lead(order->lead());
  if (order->lead().has_solos()) {
    const int wanted = order->lead().solos().customers_size();
    if (std::exchange(solos_, wanted) > wanted) ++stage_.solos_stopped[self_.node];
  }
  for (const uint64_t fenced : order->lead().fenced()) fenced_.insert(Incarnation{fenced});
  if (order->has_lead() && departure_) departure_->on_lead(machine_.now(), order->lead().drain());
  if (order->has_assign() && !stage_.deaf_to_assigns.contains(self_.node)) assign(order->assign());
  if (order->has_release()) release(order->release());
  if (order->has_trials()) {
    trials_.clear();
    for (const auto* peers : {&order->trials().on_fabric(), &order->trials().hosts()}) {
      for (const proto::Process& peer : *peers) trials_.push_back(ownership::from_proto(peer));
    }
  }
  if (order->has_report_request() && link_.can_send()) {
    ++stage_.report_requests;
    report_at_ = machine_.now();
    report(link_.take_new_leader());
  }
  if (order->has_scrape_counters() && link_.can_send()) {
    // For all that it holds, like a gate that does not know that it has been replaced. The circuit has its
    // name.
    proto::CounterPage page;
    for (const auto& [id, holding] : held_) {
      proto::CounterPage::Customer& entry = *page.add_customers();
      entry.set_id(raw(id));
      (*entry.mutable_counts()->mutable_circuits())[1].set_name(self_.node);
    }
    proto::FromNode answer;
    answer.mutable_answer()->set_id(order->scrape_counters().id());
    answer.mutable_answer()->set_counter_page(page.SerializeAsString());
    link_.send(answer);
  }
  if (order->has_cancel()) stage_.cancelled_queries.push_back(order->cancel().query());
  if (order->has_query()) {
    proto::FromNode answer;
    answer.mutable_answer()->set_id(order->query().id());
    const nlohmann::json echo{{"host", self_.node},
                              {"what", order->query().what()},
                              {"arguments", nlohmann::json::parse(order->query().arguments_json())}};
    answer.mutable_answer()->set_json(echo.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) +
                                      std::string(stage_.answer_padding, ' '));
    if (stage_.answer_to) answer.mutable_answer()->set_json(stage_.answer_to(order->query()));
    held_answers_.push_back(answer);
  }
  if (stage_.holds_answers) return;
  for (proto::FromNode& answer : std::exchange(held_answers_, {})) {
    if (held_.empty()) answer.mutable_answer()->set_error("no copy");
    link_.send(answer);
  }
}

void ScriptedNode::on_closed(runtime::StreamId stream, runtime::CloseReason) {
  if (link_.owns(stream)) link_.on_closed(machine_.now(), stream);
}

void ScriptedNode::assign(const proto::Assign& order) {
  stage_.on_assign(order);
  const CustomerId id{order.customer()};
  auto config = load_tagged<config::Router>(bytes_of(order.config()));
  if (!config && !held_.contains(id)) return void(dropped_.insert(id));
  Holding& holding = held_[id];
  if (config) holding.config = *config;
  if (config && is_gate_) labels_.note(*config);
  const Term term = ownership::from_proto(order.term());
  if (stage_.gates_recall_terms && term.members.epoch < holding.term.members.epoch) return;
  EXPECT_GE(term.members.epoch, holding.term.members.epoch);
  if (term.members.epoch > holding.term.members.epoch && order.has_outage_ms())
    holding.outage = order.outage_ms() * 1ms;
  holding.term = term;
  holding.keeps_pledge = order.keeps_pledge();
  dropped_.erase(id);
}

void ScriptedNode::release(const proto::Release& order) {
  const CustomerId id{order.customer()};
  if (order.deleted()) stage_.running.erase(id);
  if (const auto found = stage_.running.find(id); found != stage_.running.end()) {
    const Members& members = found->second.members;
    EXPECT_FALSE(members.has_host(self_.incarnation) || members.gate == self_)
        << self_.node << " is still needed";
  }
  held_.erase(id);
  labels_.let_go(machine_.now(), id);
  dropped_.insert(id);
}

// ---- What this node could find out

const ScriptedNode* ScriptedNode::reach(const Process& other) const {
  const auto found = stage_.nodes.find(other.incarnation);
  const Ipv4Address here = self_.endpoint.address;
  const Ipv4Address there = other.endpoint.address;
  const bool cut = stage_.underlay.is_cut(here, there) || stage_.underlay.is_cut(there, here);
  return found == stage_.nodes.end() || found->second->machine_.is_paused() || cut ? nullptr : found->second;
}

const ScriptedNode::Holding* ScriptedNode::holding_at(const Process& other, CustomerId id) const {
  const ScriptedNode* node = reach(other);
  return node && node->held_.contains(id) ? &node->held_.at(id) : nullptr;
}

bool ScriptedNode::knows_gone(const Process& other) const {
  if (fenced_.contains(other.incarnation)) return true;
  return !stage_.nodes.contains(other.incarnation) && !stage_.unpowered.contains(other.node) &&
         !stage_.underlay.is_cut(self_.endpoint.address, other.endpoint.address);
}

Duration ScriptedNode::silence_of(const Process& other) const {
  const auto found = heard_at_.find(other.incarnation);
  return found == heard_at_.end() ? 0s : machine_.now() - found->second;
}

// ---- Acting

Time ScriptedNode::poll() {
  const Time now = machine_.now();
  if (now >= step_at_) {
    for (auto& [incarnation, at] : heard_at_) at += now - step_at_ > kDown ? now - step_at_ : 0s;
    step_at_ = now + kStep;
    step();
    if (link_.can_send()) report(link_.take_new_leader());
  }
  return std::min(step_at_, link_.poll(now));
}

// The only other host that a host minds: an owner its shadow, and a shadow its owner.
const Process* ScriptedNode::partner_for(CustomerId id) const {
  const auto found = stage_.running.find(id);
  if (is_gate_ || found == stage_.running.end()) return nullptr;
  const Stage::Running& running = found->second;
  if (running.owner() != self_) return running.members.shadow == self_ ? &running.owner() : nullptr;
  return running.epoch == running.members.epoch && running.members.shadow ? &*running.members.shadow
                                                                          : nullptr;
}

bool ScriptedNode::is_shadow_in_step(CustomerId id) const {
  const Stage::Running& running = stage_.running.at(id);
  if (running.epoch != running.members.epoch || !running.members.shadow) return false;
  const Process& shadow = *running.members.shadow;
  const Holding* copy = holding_at(shadow, id);
  return copy && copy->follows == running.epoch && !stage_.slow_followers.contains(shadow.node);
}

void ScriptedNode::step() {
  watched_.clear();
  const auto add = [this](const Process& other) { watched_.try_emplace(other.incarnation, other); };
  const auto watch = [&](const Members& members) {
    members.for_each_io_node(add);
    if (is_gate_) members.for_each_host(add);
  };
  std::ranges::for_each(trials_, add);
  int copying = 0;
  for (const auto& [id, holding] : held_) {
    watch(holding.term.members);
    std::ranges::for_each(holding.term.earlier, watch);
    if (const Process* partner = partner_for(id)) add(*partner);
    copying += holding.bytes_to_copy ? 1 : 0;
  }
  std::erase_if(heard_at_, [this](const auto& entry) { return !watched_.contains(entry.first); });
  for (const auto& [incarnation, other] : watched_) {
    if (reach(other) || !heard_at_.contains(incarnation)) heard_at_[incarnation] = machine_.now();
  }
  const double bytes_per_s = stage_.stuck_copies.contains(self_.node)  ? 0
                             : stage_.slow_copies.contains(self_.node) ? 10e3
                                                                       : kCopyBytesPerS;
  const double copy_bytes = bytes_per_s * to_seconds(kStep) / std::max(copying, 1);
  for (auto& [id, holding] : held_)
    is_gate_ ? act_as_gate(id, holding) : act_as_host(id, holding, copy_bytes);
}

void ScriptedNode::act_as_host(CustomerId id, Holding& holding, double copy_bytes) {
  const auto found = stage_.running.find(id);
  if (found == stage_.running.end()) return;
  Stage::Running& running = found->second;
  if (running.owner() == self_) {
    if (!holding.has_copy && running.outage) {
      holding.recovering_until = machine_.now() + stage_.recovery_takes;
      ++stage_.cold_starts;
    }
    running.recovering = machine_.now() < holding.recovering_until;
    holding.has_copy = true;
    holding.follows.reset();
    holding.bytes_to_copy.reset();
  } else if (!holding_at(running.owner(), id)) {
    holding.follows.reset();
  } else if (holding.has_copy) {
    if (std::exchange(holding.follows, running.epoch) != running.epoch)
      holding.follows_since = machine_.now();
    const bool differs =
        stage_.other_release.contains(self_.node) != stage_.other_release.contains(running.owner().node);
    if (!differs || machine_.now() < holding.follows_since + 1s) return;
    holding.has_copy = false;
    holding.follows.reset();
    ++holding.divergences;
    diverge(id);
  } else if (!holding.bytes_to_copy) {
    holding.bytes_to_copy = static_cast<double>(size_of(holding.config));
    ++stage_.copies;
  } else {
    *holding.bytes_to_copy = std::max(*holding.bytes_to_copy - copy_bytes, 0.0);
    holding.bytes_copied = size_of(holding.config) - static_cast<uint64_t>(*holding.bytes_to_copy);
    holding.has_copy = *holding.bytes_to_copy == 0;
    if (holding.has_copy) holding.bytes_to_copy.reset();
  }
}

bool ScriptedNode::may_start(CustomerId id, const Term& term) const {
  const Holding* owner = holding_at(term.members.owner, id);
  if (!owner || owner->term.members != term.members || stage_.hung_targets.contains(term.members.owner.node))
    return false;
  if (const auto found = stage_.running.find(id); found != stage_.running.end()) {
    if (found->second.members.epoch >= term.members.epoch) return false;
    if (reach(found->second.owner()) && !owner->has_copy && found->second.owner() != term.members.owner)
      return false;
  }
  const auto has_left = [&](const Process& member) { return knows_gone(member) || reach(member); };
  return std::ranges::all_of(term.earlier, [&](const Members& members) {
    if (has_left(members.owner) && (!members.shadow || has_left(*members.shadow))) return true;
    const auto running = stage_.running.find(id);
    const bool is_promoted =
        running != stage_.running.end() && running->second.epoch == ownership::promoted(members.epoch);
    if (!is_promoted && reach(members.owner) && members.standby && reach(*members.standby)) return true;
    const bool is_vetoed =
        reach(members.gate) && (reach(members.owner) || (members.shadow && reach(*members.shadow)));
    return has_left(members.gate) && (!members.standby || is_vetoed || has_left(*members.standby));
  });
}

bool ScriptedNode::may_fail_over(const Members& members) const {
  const auto consents = [&](const Process& host) {
    const ScriptedNode* node = reach(host);
    return node && node->silence_of(members.gate) >= ownership::kFailOverAfter;
  };
  return consents(members.owner) && (!members.shadow || consents(*members.shadow));
}

void ScriptedNode::act_as_gate(CustomerId id, const Holding& holding) {
  const Members& members = holding.term.members;
  const auto found = stage_.running.find(id);
  const bool started = found != stage_.running.end() && found->second.members.epoch >= members.epoch;
  if (!started && members.gate == self_ && may_start(id, holding.term)) {
    stage_.running[id] = {members, members.epoch, holding.outage, holding.outage.has_value()};
    return;
  }
  if (found == stage_.running.end()) return;
  Stage::Running& running = found->second;
  if (running.members.standby == self_ && may_fail_over(running.members)) {
    running.members = running.members.standby_term();
    running.epoch = Epoch{raw(running.epoch) + 2};
    return;
  }
  if (running.members.gate != self_ || running.epoch != running.members.epoch || !running.members.shadow)
    return;
  if (silence_of(running.owner()) < kDown && !knows_gone(running.owner())) return;
  const Holding* shadow = holding_at(*running.members.shadow, id);
  if (shadow && shadow->has_copy) running.epoch = ownership::promoted(running.epoch);
}

// ---- Reporting

Replica ScriptedNode::replica_report(CustomerId id, const Holding& holding) const {
  const auto running = stage_.running.find(id);
  const bool serves = running != stage_.running.end() && running->second.owner() == self_ && holding.has_copy;
  Replica report;
  report.set_customer(raw(id));
  report.set_state(serves                  ? Replica::STATE_SERVING
                   : holding.follows       ? Replica::STATE_IN_STEP
                   : holding.has_copy      ? Replica::STATE_BEHIND
                   : holding.bytes_to_copy ? Replica::STATE_COPYING
                                           : Replica::STATE_EMPTY);
  report.set_epoch(raw(serves ? running->second.epoch : holding.follows.value_or(Epoch{})));
  if (serves && running->second.epoch != running->second.members.epoch) {
    const Process& gate = running->second.members.gate;
    const sim::CheapCredentials gates_key({gate.node, security::NodeRole::io, gate.endpoint.address}, 0);
    const Buffer proof = ownership::sign_promotion(&gates_key, gate.incarnation, id, running->second.epoch);
    report.set_promotion_proof(proof.data(), proof.size());
  }
  if (holding.follows && stage_.claim_promotions.contains(self_.node)) {
    report.set_state(Replica::STATE_SERVING);
    report.set_epoch(raw(ownership::promoted(*holding.follows)));
  }
  report.set_assigned_revision(raw(holding.config.revision));
  report.set_divergences(holding.divergences);
  report.set_bytes_copied(holding.bytes_copied);
  if (!holding.has_copy) return report;
  report.set_revision_in_effect(raw(holding.config.revision));
  const auto routes = stage_.routes.find(holding.config.customer.name);
  report.set_routes(routes != stage_.routes.end() ? routes->second : holding.config.customer.expected_routes);
  report.set_memory_bytes(size_of(holding.config) + stage_.extra_bytes[holding.config.customer.name]);
  report.set_cpu_us_per_s(stage_.cpu_us_per_s[holding.config.customer.name]);
  report.set_sessions(holding.config.customer.neighbours.size() + 2);
  report.set_established(report.sessions() - stage_.sessions_down[holding.config.customer.name]);
  report.set_recovering(machine_.now() < holding.recovering_until);
  const Holding* at_gate = serves ? holding_at(running->second.members.gate, id) : nullptr;
  if (at_gate && at_gate->keeps_pledge) report.set_pledged_term(raw(running->second.members.epoch));
  report.set_shadow_has_all(serves && is_shadow_in_step(id));
  if (const config::Customer& customer = holding.config.customer; config::is_border_name(customer.name)) {
    proto::ReplicaReport::Border& border = *report.mutable_border();
    border.set_name(customer.name);
    border.set_address(customer.identity.address.value().value);
    border.set_mac(std::string(text_of(customer.identity.mac.value().octets)));
    border.set_rd(raw(customer.identity.rd.value()));
    border.set_label(raw(customer.identity.label.value()));
  }
  if (serves) *report.mutable_session_states() = stage_.session_states[holding.config.customer.name];
  if (serves && stage_.packets_per_s.contains(holding.config.customer.name)) {
    report.set_packets_per_s(stage_.packets_per_s.at(holding.config.customer.name));
  }
  return report;
}

proto::GateReport ScriptedNode::gate_report(CustomerId id, const Holding& holding) const {
  const auto running = stage_.running.find(id);
  proto::GateReport report;
  report.set_customer(raw(id));
  report.set_assigned_revision(raw(holding.config.revision));
  report.set_term_epoch(raw(holding.term.members.epoch));
  if (running != stage_.running.end() && running->second.members.gate == self_) {
    report.set_state(proto::GateReport::STATE_OPEN);
    report.set_epoch(raw(running->second.epoch));
    report.set_recovering(running->second.recovering);
    report.set_has_ready_shadow(is_shadow_in_step(id));
  }
  return report;
}

void ScriptedNode::report(bool complete) {
  const Time now = machine_.now();
  const bool all = complete || now >= figures_at_;
  if (all) figures_at_ = now + 1s;
  proto::Report report;
  report.set_complete(complete);
  if (all) labels_.forget_expired(now);
  if (complete) labels_.report(report);
  report.set_overloaded(stage_.overloaded.contains(self_.node));
  report.set_has_late_packets(stage_.behind.contains(self_.node));
  report.set_has_standing_queue(stage_.behind.contains(self_.node));
  if (stage_.measured_capacity_pps.contains(self_.node))
    report.set_measured_capacity_pps(stage_.measured_capacity_pps.at(self_.node));
  report.set_is_measured_under_load(stage_.measured_under_load.contains(self_.node));
  report.set_has_budget_to_spare(stage_.with_budget_to_spare.contains(self_.node));
  if (const auto busy = stage_.cpu_percent.find(self_.node); busy != stage_.cpu_percent.end())
    (*report.mutable_counters())["cpu_us"] = machine_.now().time_since_epoch() / 100us * busy->second;
  report.set_short_of_cpu(stage_.short_of_cpu.contains(self_.node));
  if (is_gate_) report.set_table_capacity_bytes(stage_.table_capacity_bytes);
  report.set_leaving(departure_.has_value());
  report.set_copies_diverged(diverged_.size());
  if (!diverged_.empty()) report.set_last_diverged(raw(diverged_.back()));
  const auto add_if_changed = [all](Holding& holding, auto entry, auto* list) {
    std::string state = entry.SerializeAsString();
    if (std::exchange(holding.reported, state) != state || all) list->Add(std::move(entry));
  };
  for (auto& [id, holding] : held_) {
    is_gate_ ? add_if_changed(holding, gate_report(id, holding), report.mutable_gates())
             : add_if_changed(holding, replica_report(id, holding), report.mutable_replicas());
  }
  for (proto::GateReport& gate : *report.mutable_gates()) {
    if (complete && stage_.gates_recall_terms)
      to_proto(held_.at(CustomerId{gate.customer()}).term, *gate.mutable_term());
  }
  for (const CustomerId id : std::exchange(dropped_, {})) {
    const auto drop = [id](auto* entry) {
      entry->set_customer(raw(id));
      entry->set_state(entry->STATE_DROPPED);
    };
    is_gate_ ? drop(report.add_gates()) : drop(report.add_replicas());
  }
  for (const auto& [incarnation, other] : watched_) {
    // Hosts exchange only streams, which prove nothing and vouch for nobody.
    const bool is_partner = !is_gate_ && other.node.starts_with("host");
    const bool is_gone = !is_partner && knows_gone(other);
    if (const auto stranger = stage_.strangers.find(other.node); stranger != stage_.strangers.end()) {
      proto::Silence& silence = *report.add_silences();
      silence.set_incarnation(raw(incarnation));
      silence.set_for_ms(static_cast<uint32_t>((stage_.timeline.now() - stranger->second) / 1ms));
      silence.set_has_never_answered(true);
      continue;
    }
    if (silence_of(other) < kDown && !is_gone) {
      if (is_partner && reach(other)) report.add_hosts_reached(raw(incarnation));
      if (other == self_ || is_partner) continue;
      proto::PeerLink& link = *report.add_links();
      link.set_incarnation(raw(incarnation));
      if (!reach(other) && std::ranges::count(trials_, other) != 0) link.set_verdict(proto::VERDICT_SLOW);
      continue;
    }
    proto::Silence& silence = *report.add_silences();
    silence.set_incarnation(raw(incarnation));
    silence.set_for_ms(static_cast<uint32_t>(silence_of(other) / 1ms));
    silence.set_last_heard_ms_ago(silence.for_ms());
    silence.set_gone(is_gone);
  }
  const int answering = report.links_size() + report.hosts_reached_size();
  const bool has_news = std::exchange(answering_, answering) != answering || !report.replicas().empty() ||
                        !report.gates().empty();
  if (!all && now < report_at_ && !has_news) return;
  report_at_ = now + 100ms;
  filter_.apply(report);
  stage_.entries_reported += report.replicas_size() + report.gates_size();
  link_.send_report(std::move(report));
}

}  // namespace perch::controller::test
