#include "controller/site/fleet.h"

#include <ranges>

#include <absl/strings/escaping.h>

#include "base/legible.h"
#include "controller/site/groups.h"
#include "controller/site/memory_shares.h"
#include "ownership/solo.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

using node::LinkVerdict;

constexpr Duration kWarmUp = 400ms;
constexpr Duration kShortWarmUp = 100ms;
constexpr Duration kGatherAfterArrival = 700ms;
constexpr Duration kGatherAtMost = 3s;
constexpr Duration kBetweenArrivals = 10s;
constexpr Duration kWaverAtMost = 3s;
constexpr Duration kFreshFor = 900ms;
constexpr Duration kLongUnheard = 3s;
constexpr Duration kLongestMeeting = 3s;
constexpr Duration kInDoubtFor = 10s;  // longer than any repair waits

// Returns whether it has changed.
bool assign(std::vector<Incarnation>& list, const google::protobuf::RepeatedField<uint64_t>& reported) {
  if (std::ranges::equal(list, reported, {}, [](Incarnation each) { return raw(each); })) return false;
  list.clear();
  for (const uint64_t incarnation : reported) list.push_back(Incarnation{incarnation});
  return true;
}

bool lists(const std::vector<Incarnation>& list, const Process& process) {
  return std::ranges::find(list, process.incarnation) != list.end();
}

void take_links(Node& node, const proto::Report& report) {
  std::map<Incarnation, PeerLink> links;
  for (const proto::PeerLink& link : report.links()) {
    const auto verdict = static_cast<LinkVerdict>(std::min<uint32_t>(link.verdict(), proto::VERDICT_LOSSY));
    links[Incarnation{link.incarnation()}] = {verdict, link.has_lost_lately(), link.is_unmeasured()};
  }
  if (links == node.paths.links) return;
  const auto losing = std::views::filter([](const auto& entry) {
    return entry.second.has_lost_lately || entry.second.verdict == LinkVerdict::lossy;
  });
  node.has_link_news = true;
  node.paths.has_new_grades |= !std::ranges::equal(links | losing, node.paths.links | losing);
  node.paths.links = std::move(links);
  node.paths.lossy_links = node.paths.count_links(LinkVerdict::lossy);
}

// An I/O node is trusted with the frames of every customer, but one host must not be able to restart others.
void note_written_off(Node& node, const Node& witness) {
  node.written_off_by.emplace(ownership::host_of(witness.name()));
  node.is_written_off |= witness.record.role == Role::io || node.written_off_by.size() > 1;
}

}  // namespace

bool Node::has_rack() const { return !record.rack.empty() && record.rack != ownership::host_of(name()); }

bool Node::has_fresh_report(Time now) const { return up && now - reported_after < kFreshFor; }

Fleet::Fleet(const std::map<std::string, NodeRecord>& records, std::set<Incarnation> fenced, Time now)
    : fenced_(std::move(fenced)), listening_since_(now) {
  for (const auto& [name, record] : records)
    add(name) = {.record = record, .heard_at = now, .silent_since = now};
  assign_groups(*this);
}

Node* Fleet::find(const std::string& name) { return const_cast<Node*>(std::as_const(*this).find(name)); }

const Node* Fleet::find(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second;
}

Node& Fleet::add(const std::string& name) { return *(by_name_[name] = &nodes_[name]); }

Node& Fleet::recall(const NodeRecord& record, Time now) {
  if (Node* known = find(record.process.node)) return *known;
  Node& node =
      add(record.process.node) = {.record = record, .heard_at = now, .silent_since = listening_time(now)};
  node.record.drain = DrainMark::none;  // for Drains to set
  node.record.is_outdated = true;
  assign_groups(*this);
  return node;
}

void Fleet::remove(const std::string& name) {
  by_name_.erase(name);
  nodes_.erase(name);
  divide_memory(*this);
  assign_groups(*this);
}

const Node* Fleet::running(const Process& process) const {
  const Node* node = find(process.node);
  return node && node->process().incarnation == process.incarnation ? node : nullptr;
}

bool Fleet::up(const Process& process) const {
  const Node* node = running(process);
  return node && node->up && !proven_gone(process);
}

bool Fleet::has_fresh_report(const Process& process, Time now) const {
  return up(process) && running(process)->has_fresh_report(now);
}

bool Fleet::gone(const Process& process) const {
  return proven_gone(process) || (refused_.contains(process.incarnation) && !up(process));
}

bool Fleet::proven_gone(const Process& process) const {
  return proven_gone_.contains(process.incarnation) || certainly_gone(process);
}

bool Fleet::certainly_gone(const Process& process) const {
  if (fenced_.contains(process.incarnation)) return true;
  // A node that came back at another address may still be running at the old one.
  const Node* node = find(process.node);
  return node && !node->record.is_outdated && node->process().incarnation != process.incarnation &&
         node->process().endpoint == process.endpoint;
}

bool Fleet::draining(const Process& process) const {
  const Node* node = find(process.node);
  return node && node->draining();
}

Duration Fleet::unheard_for(const Process& process, Time now) const {
  const Node* node = running(process);
  const Time silent_since = node ? node->silent_since : listening_since_;
  Time hearing_since = listening_time(now);
  for (const auto& [name, other] : nodes_) {
    if (other.up) hearing_since = std::min(hearing_since, other.audible_since);
    if (hearing_since <= silent_since) break;
  }
  return std::max(listening_time(now) - std::max(silent_since, hearing_since), Duration{});
}

bool Fleet::is_heard(const Process& process) const {
  if (proven_gone(process)) return false;
  return up(process) || std::ranges::any_of(nodes_, [&](const auto& entry) {
           return entry.second.up && entry.second.paths.links.contains(process.incarnation);
         });
}

bool Fleet::is_out_of_reach(const Process& process) const {
  const Node* node = running(process);
  return node && !node->up && node->is_long_unheard && is_heard(process);
}

bool Fleet::may_be_off(const Process& process, Time now) const {
  return !is_heard(process) && unheard_for(process, now) >= ownership::kHostLost;
}

Duration Fleet::silence(const Process& witness, const Process& subject) const {
  const Node* node = running(witness);
  if (!node || !node->up) return 0s;
  const auto found = node->silences.find(subject.incarnation);
  if (found == node->silences.end()) return 0s;
  // A busy node can send no notice to one that it has yet to meet. If the two are cut off, it says so too,
  // once it has got to the order that paired them.
  const Node* other = running(subject);
  if (found->second >= kLongestMeeting || !other || !other->up || !lists(node->strangers, subject))
    return found->second;
  const bool is_behind =
      other->reported_after < node->last_heard.at(subject.incarnation) + ownership::kCutAfter / 2;
  const bool agrees = other->silences.contains(witness.incarnation);
  return other->paths.links.contains(witness.incarnation) || (is_behind && !agrees) ? 0s : found->second;
}

Duration Fleet::silence_between(const Process& a, const Process& b) const {
  return std::max(silence(a, b), silence(b, a));
}

bool Fleet::cut(const Process& a, const Process& b) const {
  return silence_between(a, b) >= ownership::kCutAfter;
}

bool Fleet::is_severed(const Process& a, const Process& b) const {
  return silence_between(a, b) >= ownership::kGateCutOff && up(a) && up(b);
}

const PeerLink* Fleet::link(const Process& witness, const Process& subject) const {
  const Node* node = running(witness);
  if (!node || !node->up) return nullptr;
  const auto found = node->paths.links.find(subject.incarnation);
  return found == node->paths.links.end() ? nullptr : &found->second;
}

LinkVerdict Fleet::verdict(const Process& a, const Process& b) const {
  LinkVerdict worst = cut(a, b) ? LinkVerdict::down : LinkVerdict::up;
  for (const PeerLink* said : {link(a, b), link(b, a)}) {
    if (said != nullptr) worst = std::max(worst, said->verdict);
  }
  return worst;
}

bool Fleet::is_lossy(const Process& a, const Process& b) const {
  const auto is_so = [](const PeerLink* said) { return said && said->verdict == LinkVerdict::lossy; };
  return is_so(link(a, b)) || is_so(link(b, a));
}

bool Fleet::is_clean(const Process& a, const Process& b) const {
  const auto loses = [](const PeerLink* said) {
    return said != nullptr && (said->has_lost_lately || said->verdict == LinkVerdict::lossy);
  };
  return link(a, b) != nullptr && up(b) && !loses(link(a, b)) && !loses(link(b, a));
}

bool Fleet::are_in_touch(const Process& a, const Process& b) const {
  const LinkVerdict found = verdict(a, b);
  return found == LinkVerdict::up || found == LinkVerdict::lossy;
}

uint32_t Fleet::count_io_nodes() const {
  return static_cast<uint32_t>(
      std::ranges::count_if(nodes_, [](const auto& entry) { return entry.second.record.role == Role::io; }));
}

bool Fleet::have_met(const Process& a, const Process& b) const {
  const auto has_met = [this](const Process& witness, const Process& subject) {
    const Node* node = up(witness) ? running(witness) : nullptr;
    const PeerLink* said = link(witness, subject);
    return node && (lists(node->hosts_reached, subject) || (said && said->verdict != LinkVerdict::slow));
  };
  return !cut(a, b) && (has_met(a, b) || has_met(b, a));
}

bool Fleet::is_measured(const Process& a, const Process& b) const {
  const auto has_measured = [this](const Process& witness, const Process& subject) {
    const PeerLink* said = link(witness, subject);
    return said && !said->is_unmeasured;
  };
  return has_measured(a, b) || has_measured(b, a);
}

bool Fleet::allows_standbys() const {
  return std::ranges::count_if(nodes_, [](const auto& entry) {
           return entry.second.record.role == Role::io && !entry.second.draining();
         }) >= 2;
}

bool Fleet::has_all_hosts_on(uint64_t machine) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    const Node& node = entry.second;
    return node.record.role != Role::host || node.is_solo() || node.machine == 0 || node.machine == machine;
  });
}

bool Fleet::share_a_failure_domain(const Node& a, const Node& b) const {
  if (!a.record.rack.empty() && a.record.rack == b.record.rack) return true;
  if (a.machine == 0 || a.machine != b.machine || (a.has_rack() && b.has_rack())) return false;
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    return entry.second.machine != 0 && entry.second.machine != a.machine;
  });
}

std::set<Incarnation> Fleet::accused(Duration for_at_most) const {
  std::set<Incarnation> accused;
  for (const auto& [name, node] : nodes_) {
    for (const auto& [subject, length] : node.silences) {
      if (node.up && length >= ownership::kCutAfter && length <= for_at_most) accused.insert(subject);
    }
  }
  return accused;
}

std::vector<const Node*> Fleet::in_doubt() const {
  const std::set<Incarnation> silent = accused(kInDoubtFor);
  std::vector<const Node*> doubted;
  for (const auto& [name, node] : nodes_) {
    if (!up(node.process()) || silent.contains(node.process().incarnation)) doubted.push_back(&node);
  }
  return doubted;
}

bool Fleet::gathering(Time now) const {
  return now < gathering_until_ &&
         std::ranges::any_of(nodes_, [](auto& entry) { return !entry.second.up && !entry.second.is_solo(); });
}

bool Fleet::wavering(Time now) const {
  const auto fresh = std::ranges::count_if(nodes_, [&](const auto& entry) {
    const Node& node = entry.second;
    return !node.up && listening_time(now) - node.silent_since < kWaverAtMost && !gone(node.process());
  });
  return fresh > 1 && 4 * static_cast<size_t>(fresh) > nodes_.size();
}

bool Fleet::warming(Time now) const {
  const Duration listened = listening_time(now) - listening_since_;
  if (listened >= kWarmUp) return false;
  // A node that the others cannot hear either is not waited for long: its customers are down meanwhile.
  const auto silent = listened >= kShortWarmUp ? accused() : std::set<Incarnation>{};
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    const Process& process = entry.second.process();
    return !entry.second.up && !gone(process) && !silent.contains(process.incarnation);
  });
}

std::string build_in(const proto::Hello& hello) {
  constexpr size_t kLongestName = 40;
  const std::string& name = hello.build();
  return name.substr(
      0, std::min(name.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz.+-"), kLongestName));
}

std::string printable(std::string_view words) {
  constexpr size_t kLongest = 160;
  return legible(words, kLongest);
}

Node& Fleet::admit(const proto::Hello& hello, runtime::StreamId stream, Time now) {
  const Process process = ownership::from_proto(hello.process());
  Node& node = add(process.node);
  if (node.process() != process) {
    node.up = false;
    node.leaving = false;
    node.written_off_by.clear();
    node.is_written_off = process == node.succeeded;
    if (node.process().endpoint == process.endpoint && !node.record.is_outdated)
      node.succeeded = node.process();
    node.paths = {};
    node.cpu = {};
    node.trials.clear();
    node.record.copies_diverged = 0;
    note_arrival(node, now);
  }
  node.record = {.process = process,
                 .role = hello.role() == proto::ROLE_IO ? Role::io : Role::host,
                 .rack = hello.rack(),
                 .memory_bytes = hello.memory_bytes(),
                 .oldest_format = format_or(hello.oldest_format(), Format{}),
                 .drain = node.record.drain,
                 .solo_for = CustomerId{hello.solo_for()},
                 .refill = node.record.refill,
                 .copies_diverged = node.record.copies_diverged,
                 .newest_format = format_or(hello.newest_format(), Format{}),
                 .peak = node.record.peak};
  // A machine has another number after each boot, so the old one says nothing of its nodes that are still
  // off.
  if (const uint64_t former = node.machine; former != 0 && former != hello.machine()) {
    for (auto& entry : nodes_) {
      if (!entry.second.up && entry.second.machine == former) entry.second.machine = 0;
    }
  }
  node.machine = hello.machine();
  node.capacity_pps = static_cast<int64_t>(std::min<uint64_t>(hello.capacity_pps(), UINT32_MAX));
  node.build = build_in(hello);
  // Release 0.2.1 gives the same name and format, so the two differ only in what they can do.
  node.is_of_0_2_0 = hello.oldest_format() == raw(kTenantFormat) && !hello.has_border_changes();
  node.fast_path = printable(hello.fast_path());
  node.fast_path_reason = printable(hello.fast_path_reason());
  if (!node.is_solo()) node.memory = hello.memory();
  divide_memory(*this);
  assign_groups(*this);
  node.stream = stream;
  node.switches_sent = 0;
  node.has_its_trials = false;
  return node;
}

void Fleet::heard(Node& node, const proto::Report& report, Time now,
                  const std::function<bool(Incarnation)>& is_witness_of) {
  if (!node.up) {
    if (listening_time(now) - node.silent_since > kWarmUp) note_arrival(node, now);
    node.up = true;
    node.is_long_unheard = false;
    node.up_since = now;
    node.audible_since = listening_time(now);
  }
  node.heard_at = now;
  node.silent_since = listening_time(now);
  if (refused_.erase(node.process().incarnation) + proven_gone_.erase(node.process().incarnation) != 0)
    node.taken_for_gone_until = now;
  node.writes = report.format() == 0 ? std::nullopt : std::optional(format_or(report.format(), Format{}));
  node.reported_after = std::clamp(Time{report.lead_sent_at_ns() * 1ns}, now - kLongestOutage, now);
  if (!report.lacks_figures()) node.figures_after = node.reported_after;
  node.report_sent_at_ns = report.sent_at_ns();
  take_links(node, report);
  node.has_link_news |= assign(node.hosts_reached, report.hosts_reached());
  node.silences.clear();
  node.last_heard.clear();
  node.strangers.clear();
  for (const auto& silence : report.silences()) {
    if (silence.has_never_answered()) node.strangers.push_back(Incarnation{silence.incarnation()});
    node.silences[Incarnation{silence.incarnation()}] = std::chrono::milliseconds(silence.for_ms());
    node.last_heard[Incarnation{silence.incarnation()}] =
        node.reported_after - silence.last_heard_ms_ago() * 1ms;
    if (!(silence.gone() || silence.refused()) || !is_witness_of(Incarnation{silence.incarnation()}))
      continue;
    // A process that still reports to us is the better witness.
    const auto is_reporting = [&](const auto& entry) {
      return entry.second.up && entry.second.process().incarnation == Incarnation{silence.incarnation()};
    };
    if (silence.gone()) {
      const auto subject = std::ranges::find_if(nodes_, is_reporting);
      if (subject == nodes_.end()) proven_gone_.insert(Incarnation{silence.incarnation()});
      if (subject != nodes_.end()) note_written_off(subject->second, node);
    }
    if (silence.refused()) note_refusal(Incarnation{silence.incarnation()});
  }
  if (report.has_switch_paths()) {
    if (report.switch_paths().is_complete()) node.paths.reported.clear();
    for (const auto& path : report.switch_paths().paths()) node.paths.reported[{path.address()}] = path;
    node.paths.has_news = true;
  }
  if (report.has_peer_mtus()) {
    std::map<Incarnation, size_t> narrow;
    for (const auto& entry : report.peer_mtus().entries())
      narrow[Incarnation{entry.incarnation()}] = entry.datagram_bytes();
    node.paths.has_news |= narrow != node.paths.narrow_peers;
    node.paths.narrow_peers = std::move(narrow);
  }
  node.full = report.full();
  node.has_budget_to_spare = report.has_budget_to_spare();
  node.short_of_cpu = report.short_of_cpu();
  node.rpki_problem = absl::CHexEscape(report.rpki().problem());
  node.has_rpki_data = report.rpki().has_data();
  node.overloaded = report.overloaded();
  node.measured_capacity_pps =
      static_cast<int64_t>(std::min<uint64_t>(report.measured_capacity_pps(), UINT32_MAX));
  node.is_measured_under_load = report.is_measured_under_load();
  node.has_late_packets = report.has_late_packets();
  node.has_standing_queue = report.has_standing_queue();
  if (!report.counters().empty()) node.counters = {report.counters().begin(), report.counters().end()};
  if (const auto spent_us = node.counters.extract("cpu_us")) {
    constexpr uint64_t kMostUs = uint64_t{1} << 52;  // so that no difference can overflow
    node.cpu.note(std::clamp<int64_t>(report.sent_at_ns(), 0, INT64_MAX) * 1ns,
                  static_cast<int64_t>(std::min(spent_us.mapped(), kMostUs)) * 1us);
  }
}

// A node that keeps coming and going must not hold up the site, so its arrivals count only now and then.
void Fleet::note_arrival(Node& node, Time now) {
  if (now < node.arrived_at + kBetweenArrivals) return;
  node.arrived_at = now;
  if (now >= gathering_until_) first_arrival_ = now;
  gathering_until_ = std::min(now + kGatherAfterArrival, first_arrival_ + kGatherAtMost);
}

void Fleet::disconnect(Node& node) {
  node.stream = {};
  node.up = false;
}

void Fleet::expire(Time now) {
  for (auto& [name, node] : nodes_) {
    if (node.up && listening_time(now) - node.silent_since > ownership::kNodeUpFor) node.up = false;
    node.is_long_unheard = !node.up && unheard_for(node.process(), now) >= kLongUnheard;
  }
}

void Fleet::forget_all_but(const std::set<Incarnation>& named) {
  const auto unnamed = [&](Incarnation incarnation) { return !named.contains(incarnation); };
  std::erase_if(fenced_, unnamed);
  std::erase_if(proven_gone_, unnamed);
  std::erase_if(refused_, unnamed);
}

}  // namespace perch::controller
