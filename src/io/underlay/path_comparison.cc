#include "io/underlay/path_comparison.h"

namespace perch::io {
namespace {

// Ten rounds in a row, or sixteen of which the gate loses twelve.
constexpr double kConclusive = 13;
constexpr double kCreditPerEvidence = 6;  // pays for the rounds of a path that loses a third
constexpr int kMostCredit = 96;
static_assert(kConclusive * kCreditPerEvidence == kCreditOfProof);

constexpr size_t kMostRounds = 64;
constexpr int64_t kRoundsPerLoss = 8;  // a gate that loses less is left to the leader
constexpr int64_t kRoundsThatMend = 4;
constexpr int kLatestProbes = 16;  // of one router

// The standby goes round all its ports twice, and the gate tries its dead one again meanwhile.
constexpr size_t kRoundsOfAllPorts = 2 * (kSourcePorts + 1);
constexpr int kCreditOfDeadPort = 60;

constexpr Duration kForgottenAfter = 2s;

}  // namespace

void PathComparison::count_standby(Ipv4Address its_switch, const ownership::Process& standby, int change) {
  auto& standbys = contests_[its_switch].standbys;
  auto entry = standbys.find(standby.incarnation);
  if (entry == standbys.end()) entry = standbys.emplace(standby.incarnation, Standby{standby}).first;
  entry->second.customers += change;
  if (entry->second.customers == 0) standbys.erase(entry);
  if (standbys.empty()) contests_.erase(its_switch);
}

bool PathComparison::is_outdone(Ipv4Address its_switch, Incarnation standby, CustomerId customer,
                                std::span<const Ipv4Address> switches) const {
  const auto contest = contests_.find(its_switch);
  if (contest == contests_.end() || !contest->second.is_on) return false;
  const auto found = contest->second.standbys.find(standby);
  if (found == contest->second.standbys.end() || !found->second.has_won) return false;
  const auto is_narrower = [&](Ipv4Address each) {
    return found->second.drawbacks.toward(each, customer) < paths_.mtus().toward(each, customer);
  };
  if (std::ranges::any_of(switches, is_narrower)) return false;
  const CustomerId witness = found->second.last.value().sole_witness;
  return witness == CustomerId{} || witness == customer;
}

void PathComparison::on_record(Time now, node::Link& from, const wire::Record& record) {
  const Ipv4Address its_switch = record.header.port.via;
  Reader in(record.payload);
  if (record.header.kind == wire::RecordKind::path_answer) {
    const Answer answer{static_cast<int32_t>(in.u32()), record.header.customer, now,
                        !in.empty() && in.u8() != 0};
    const auto contest = contests_.find(its_switch);
    if (!in.ok() || contest == contests_.end() || !contest->second.is_on) return;
    const auto standby = contest->second.standbys.find(from.incarnation());
    if (standby != contest->second.standbys.end() && !standby->second.unread) standby->second.unread = answer;
    return;
  }
  const uint32_t router = in.u32();
  const int credit = std::min<int>(in.u8(), kMostCredit);
  const bool is_lost = in.u8() != 0;
  if (!in.ok() || paths_.find(its_switch) == nullptr) return;
  const std::pair key(its_switch, from.incarnation());
  if (is_lost ? lost_by_gates_.insert(key).second : lost_by_gates_.erase(key) > 0) ++version_;
  if (paths_.find(its_switch)->findings().state == PathState::down) return;
  questions_.try_emplace(key, Question{from.peer(), now}).first->second.last_at = now;
  paths_.update(its_switch, [&](SwitchPath& path) { path.probe_for_gate(now, router, credit); });
}

std::set<Ipv4Address> PathComparison::poll(Time now) {
  answer_gates(now);
  std::set<Ipv4Address> outdone;
  for (const Reachability::Turn& turn : paths_.take_turns()) {
    if (const auto contest = contests_.find(turn.its_switch); contest != contests_.end())
      take_turn(now, turn, contest->second, outdone);
  }
  return outdone;
}

void PathComparison::answer_gates(Time now) {
  std::erase_if(questions_, [&](const auto& entry) {
    const auto& [key, question] = entry;
    const SwitchPath* path = paths_.find(key.first);
    if (path == nullptr || now >= question.last_at + kForgottenAfter) return true;
    if (path->heard_at() <= question.first_at) return false;
    const CustomerId witness = path->findings().sole_witness.value_or(ProbeTarget{}).customer;
    const wire::RecordHeader header{wire::RecordKind::path_answer, witness, {}, {{}, key.first}};
    Writer out(fabric_.add(*fabric_.watch(question.gate), header, sizeof(uint32_t) + 1));
    out.u32(static_cast<uint32_t>(path->count().lost));
    out.u8(path->findings().grade == node::Grade::clean ? 1 : 0);
    return true;
  });
}

void PathComparison::take_turn(Time now, const Reachability::Turn& turn, Contest& contest,
                               std::set<Ipv4Address>& outdone) {
  const SwitchPath& path = *paths_.find(turn.its_switch);
  const bool is_in_trouble = path.is_overdue() || path.ports().dead() != 0;
  if (!contest.is_on && !is_in_trouble) return;
  bool is_behind = false;
  for (auto& [incarnation, standby] : contest.standbys) {
    const bool had_won = standby.has_won;
    if (!contest.is_on) standby.unread.reset();
    if (!contest.is_on || (standby.last && now >= standby.last->arrived_at + kForgottenAfter))
      standby = {standby.process, standby.customers, standby.unread};
    // The switch answered this node's earlier probes before the standby's, if at all. So they are lost, and
    // not late, once the socket has been read up to the answer's arrival.
    if (standby.unread && turn.count.sent > standby.own_count.sent &&
        paths_.socket_for(turn.its_switch).has_read_up_to(standby.unread->arrived_at))
      end_round(now, turn, standby);
    if (standby.has_won != had_won) ++version_;
    if (standby.has_won && !had_won) outdone.insert(turn.its_switch);
    is_behind |= standby.is_ahead;
  }
  const bool is_down = path.findings().state == PathState::down;
  const bool has_news = std::exchange(contest.has_told_of_loss, is_down) != is_down;
  contest.is_on = is_in_trouble || is_behind;
  if (contest.is_on || has_news) ask(turn, contest, is_behind || has_news);
}

void PathComparison::end_round(Time now, const Reachability::Turn& turn, Standby& standby) {
  const SwitchPath& path = *paths_.find(turn.its_switch);
  const Answer answer = std::exchange(standby.unread, {}).value();
  Round round{.gate_lost = path.is_overdue() ? 1 : 0};
  if (standby.last) {
    // Probes that the standby has not matched show nothing, as it may have slept through a common outage.
    round.standby_lost = answer.lost - standby.last->lost;
    const int64_t matched = 1 + std::max<int64_t>(round.standby_lost, 0);
    const int64_t lost = turn.count.lost - standby.own_count.lost;
    const int64_t answered = turn.count.sent - standby.own_count.sent - lost;
    round.gate_lost = std::min(lost, std::max<int64_t>(matched - answered, 0));
  }
  if (round.gate_lost > 0 && path.findings().state != PathState::down &&
      paths_.socket_for(turn.its_switch).has_overflowed(now))
    round.gate_lost = 0;
  standby.last = answer;
  standby.own_count = turn.count;
  standby.rounds.push_front(round);
  if (standby.rounds.size() > kMostRounds) standby.rounds.pop_back();
  judge(now, turn.its_switch, standby);
}

// A probe that is on its way counts as lost. So a loss is one only if no later round has made up for it, and
// the latest round's is none yet.
size_t PathComparison::Standby::sound_rounds() const {
  int64_t lost = -std::max<int64_t>(rounds.front().standby_lost, 0);
  const auto has_loss = [&](const Round& round) { return (lost += round.standby_lost) > 0; };
  return static_cast<size_t>(std::ranges::find_if(rounds, has_loss) - rounds.begin());
}

// The fault may have begun in any of the rounds, so each is tried for the first.
void PathComparison::judge(Time now, Ipv4Address its_switch, Standby& standby) {
  Round sum;
  int64_t rounds = 0;
  double evidence = 0;
  bool has_mended = false;
  for (const Round& round : standby.rounds) {
    sum = {sum.gate_lost + round.gate_lost, sum.standby_lost + round.standby_lost};
    if (++rounds == kRoundsThatMend) has_mended = sum.gate_lost <= 0;
    const int64_t standby_lost = std::clamp<int64_t>(sum.standby_lost, 0, kMostRounds);
    const int64_t sent = rounds + standby_lost;
    if (sum.gate_lost * kRoundsPerLoss < sent) continue;
    evidence = std::max(
        evidence, node::evidence_of_worse_link({sent, std::min(sum.gate_lost, sent)}, {sent, standby_lost}));
  }
  // Little is lost with one dead link of many, but the switch goes on sending some sessions by it.
  const SwitchPath& own = *paths_.find(its_switch);
  const size_t sound_rounds = standby.sound_rounds();
  const bool may_win_by_links = own.ports().dead() != 0 && standby.last.value().is_clean;
  const bool has_all_links = may_win_by_links && sound_rounds >= kRoundsOfAllPorts;
  const bool may_have_all_links = may_win_by_links && sound_rounds == standby.rounds.size();
  standby.is_ahead = evidence > 0 || has_all_links || may_have_all_links;
  const bool loses_less =
      evidence >= kConclusive && !has_mended && own.is_loss_widespread(now, kLatestProbes);
  standby.has_won = has_all_links || loses_less;
  wire::SwitchMtus drawbacks;
  if (has_all_links && !loses_less) drawbacks = fabric_.watch(standby.process)->switch_mtus();
  if (drawbacks != standby.drawbacks) ++version_;
  standby.drawbacks = std::move(drawbacks);
  // Customers that have not left by then cannot, and there is no more hurry.
  if (!standby.is_ahead || standby.rounds.size() == kMostRounds) return;
  const int credit = std::clamp(static_cast<int>(std::ceil(evidence * kCreditPerEvidence)),
                                may_have_all_links ? kCreditOfDeadPort : 0, kMostCredit);
  paths_.update(its_switch, [&](SwitchPath& path) { path.hurry(now, credit); });
}

// Until one standby does better, they are asked in turn.
void PathComparison::ask(const Reachability::Turn& turn, Contest& contest, bool asks_all) {
  const size_t chosen = contest.questions++ % contest.standbys.size();
  for (size_t n = 0; const auto& [incarnation, standby] : contest.standbys) {
    if (n++ != chosen && !asks_all) continue;
    if (fabric_.liveness(incarnation) == ownership::Liveness::gone) continue;
    const wire::RecordHeader header{wire::RecordKind::path_question, {}, {}, {{}, turn.its_switch}};
    Writer out(fabric_.add(*fabric_.watch(standby.process), header, sizeof(uint32_t) + 2));
    out.u32(turn.router_digest);
    out.u8(static_cast<uint8_t>(paths_.find(turn.its_switch)->credit()));
    out.u8(contest.has_told_of_loss ? 1 : 0);
  }
}

}  // namespace perch::io
