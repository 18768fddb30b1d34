#include "controller/site/outages.h"

namespace perch::controller {
namespace {

constexpr Duration kWriteInterval = 1s;

// Evidence on a healthy customer is younger than this, even under a slow leader.
constexpr Duration kUsualAge = 2s;

// Between the wall clocks of two controllers, rounding to seconds included.
constexpr Duration kClockError = 3s;

// More than a full site has sessions, and far less than etcd takes in a value.
constexpr size_t kMostUntoldInARecord = 100'000;

// When `witness` last heard `subject`, if it says that it has ceased to.
std::optional<Time> last_heard(const Node& witness, const Process& subject) {
  const auto found = witness.last_heard.find(subject.incarnation);
  return found == witness.last_heard.end() ? std::nullopt : std::optional(found->second);
}

// The latest time at which the owner is known to have served as it reports.
Time served_by_owner(const Customer& customer, const Fleet& fleet) {
  const Node* owner = fleet.running(*customer.serving());
  const proto::ReplicaReport* report = customer.owner_report();
  if (!owner || !report || report->state() != proto::ReplicaReport::STATE_SERVING ||
      Epoch{report->epoch()} != customer.active) {
    return Time::min();
  }
  const Process& gate = customer.running()->gate;
  // The owner goes on hearing a gate that cannot hear the owner.
  const Duration unheard = fleet.silence(gate, *customer.serving());
  return std::min(last_heard(*owner, gate).value_or(kNever), owner->reported_after - unheard);
}

// A gate that has just woken from a pause reports no silence yet, so the lack of one is not evidence.
Time healthy_by_gate(const Customer& customer, const Fleet& fleet) {
  const Node* gate = fleet.running(customer.running()->gate);
  const proto::GateReport* report = customer.gate_report(customer.running()->gate);
  if (!gate || !report || report->state() != proto::GateReport::STATE_OPEN ||
      Epoch{report->epoch()} != customer.active || report->recovering()) {
    return Time::min();
  }
  return last_heard(*gate, *customer.serving()).value_or(Time::min());
}

Duration age_of(const OutagesRecord& record, const Options& options) {
  // A clock with no battery comes back from a loss of power at the time that it last saved.
  const bool has_run_since = !record.boot_id.empty() && record.boot_id == options.boot_id;
  if (!has_run_since && !options.is_clock_synchronised()) return kLongestOutage;
  // A clock that is behind the record is wrong by an unknown amount.
  const int64_t unix_s = options.wall_clock();
  if (record.unix_s > unix_s + kClockError / 1s || record.unix_s < unix_s - kLongestOutage / 1s)
    return kLongestOutage;
  return (unix_s - record.unix_s) * 1s + kClockError;
}

}  // namespace

void advance_healthy_at(Customer& customer, const Fleet& fleet) {
  if (!customer.serving()) return;
  customer.healthy_at = std::max(customer.healthy_at, healthy_by_gate(customer, fleet));
  const Time served_at = served_by_owner(customer, fleet);
  if (served_at == Time::min()) return;
  customer.served_at = std::max(customer.served_at, served_at);
  const proto::ReplicaReport& report = *customer.owner_report();
  if (!report.recovering()) {
    customer.healthy_at = std::max(customer.healthy_at, served_at);
    if (customer.told_at <= customer.healthy_at) customer.untold = {};
  } else if (report.has_untold() && served_at >= customer.told_at) {
    customer.told_at = served_at;
    customer.untold.assign(report.untold().digests().begin(), report.untold().digests().end());
  }
}

Duration longest_outage(const Customer& customer, Time time) {
  return time - std::clamp(customer.healthy_at, time - kLongestOutage, time);
}

std::optional<Time> last_served_at(const Cell& cell, const Customer& customer) {
  const Time known = std::max({customer.healthy_at, customer.told_at, customer.served_at});
  return known > cell.now() - kLongestOutage ? std::optional(std::min(known, cell.now())) : std::nullopt;
}

std::optional<Duration> outage_of_told_peers(const Customer& customer, Time time) {
  if (customer.told_at <= std::max(customer.healthy_at, time - kLongestOutage)) return std::nullopt;
  return time - std::min(customer.told_at, time);
}

OutageLog::OutageLog(Cell& cell, const Options& options, const OutagesRecord& stored)
    : cell_(cell), options_(options), write_at_(cell.now()) {
  const Time written_at = cell.now() - age_of(stored, options);
  for (auto& [id, customer] : cell.customers) {
    const auto longer = stored.longer.find(id);
    customer.healthy_at = written_at - (longer == stored.longer.end() ? stored.of_others : longer->second);
    if (const auto told = stored.told.find(id); told != stored.told.end()) {
      customer.told_at = written_at - told->second.outage;
      customer.untold = told->second.but_for;
    }
  }
}

void OutageLog::note_first_config() {
  if (cell_.is_blank() || !std::exchange(was_blank_, false)) return;
  write_at_ = cell_.now();
  tick();
}

void OutageLog::tick() {
  const Time now = cell_.now();
  if (now < write_at_) return;
  write_at_ = now + kWriteInterval;
  // The others of a blank site are those that a restore brings, of whom nothing is known.
  OutagesRecord record{.unix_s = options_.wall_clock(),
                       .of_others = cell_.is_blank() ? kLongestOutage : kUsualAge,
                       .boot_id = options_.boot_id};
  size_t untold = 0;
  for (auto& [id, customer] : cell_.customers) {
    advance_healthy_at(customer, cell_.fleet);  // nobody else does for a customer at rest
    const auto told_outage = outage_of_told_peers(customer, now);
    if (told_outage && untold + customer.untold.size() <= kMostUntoldInARecord) {
      untold += customer.untold.size();
      record.told[id] = {*told_outage, customer.untold};
    }
    if (const Duration outage = longest_outage(customer, now); outage > kUsualAge) record.longer[id] = outage;
  }
  cell_.ledger.put(keys::kOutages, record);
}

}  // namespace perch::controller
