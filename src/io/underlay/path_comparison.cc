#include "io/underlay/path_comparison.h"

namespace perch::io {
namespace {

constexpr size_t kQuestionBytes = 24;

// The clocks differ, so a question gives an age. It may be this much older when it is read, and so the answer
// covers this much more, and does not count if it takes longer.
constexpr Duration kAnswerWithin = 100ms;

// For all the customers' handovers, and their retries.
constexpr Duration kVerdictHolds = 1s;

}  // namespace

void PathComparison::on_record(Time now, node::Link& from, const wire::Record& record) {
  Reader in(record.payload);
  const uint64_t troubled_since = in.u64();
  const uint64_t asked_at = in.u64();
  const uint64_t heavy_since = record.payload.size() >= kQuestionBytes ? in.u64() : 0;
  if (!in.ok() || std::max(troubled_since, heavy_since) > asked_at || asked_at > uint64_t{1} << 62) return;
  const Question question{Time{Duration(troubled_since)}, Time{Duration(asked_at)},
                          Time{Duration(heavy_since)}};
  const Ipv4Address its_switch = record.header.port.via;
  if (record.header.kind == wire::RecordKind::path_answer) {
    if (asked_.contains(its_switch) && question.asked_at <= now && now <= question.asked_at + kAnswerWithin)
      answers_.try_emplace({its_switch, record.header.customer}, Answer{question, now});
    return;
  }
  const Time since = now - (question.asked_at - question.troubled_since) - kAnswerWithin;
  if (paths_.sound_for(now, its_switch, since)) {
    paths_.begin_spot_check(now, its_switch, since);
    checking_[{from.incarnation(), its_switch}] = {from.peer(), question, since};
    return;
  }
  paths_.look_closer(now, its_switch, since);

  // A run of answers may all be from before a fault that both nodes share. So the gate must have lost half
  // during the burst, which has many more probes to lose.
  const Time heavy_here = now - (question.asked_at - question.heavy_since);
  if (heavy_since == 0 || !paths_.is_in_burst_since(its_switch, heavy_here)) return;
  if (const auto mended_for = paths_.mended_for(now, its_switch, heavy_here - kAnswerWithin)) {
    vouched_at_[its_switch] = now;
    send(from, wire::RecordKind::path_answer, {its_switch, *mended_for}, question);
  }
}

bool PathComparison::has_vouched_for(Time now, CustomerId customer, Ipv4Address its_switch) const {
  const auto found = vouched_at_.find(its_switch);
  if (found == vouched_at_.end()) return false;
  const std::optional<CustomerId> mended_for = paths_.mended_for(now, its_switch, found->second);
  return mended_for == CustomerId{} || mended_for == customer;
}

void PathComparison::discount_losses(Time now, Incarnation gate, std::vector<Ipv4Address>& lost) {
  std::erase_if(lost, [&](Ipv4Address its_switch) {
    if (!paths_.reaches(its_switch)) return false;
    Complaint& complaint = complaints_.try_emplace({gate, its_switch}, Complaint{now}).first->second;
    complaint.last_at = now;
    return !paths_.outdoes_lost_path(now, its_switch, now - complaint.first_at);
  });
}

void PathComparison::poll(Time now) {
  std::erase_if(complaints_,
                [&](const auto& entry) { return now >= entry.second.last_at + ownership::kWantedFor; });
  std::erase_if(vouched_at_, [&](const auto& entry) { return now >= entry.second + kVerdictHolds; });
  version_ += std::erase_if(verdicts_, [&](const auto& entry) { return now >= entry.second; });
  answer_after_spot_checks(now);
  weigh_answers(now);
  std::erase_if(asked_, [this](const auto& entry) { return !paths_.troubled_since(entry.first); });
  for (const Ipv4Address its_switch : paths_.troubled())
    ask(now, its_switch, *paths_.troubled_since(its_switch));
}

void PathComparison::answer_after_spot_checks(Time now) {
  std::erase_if(checking_, [&](const auto& entry) {
    const Ipv4Address its_switch = entry.first.second;
    const auto& [gate, question, since] = entry.second;
    const std::optional<CustomerId> sound_for = paths_.sound_for(now, its_switch, since);
    if (sound_for && paths_.is_in_spot_check(its_switch)) return false;
    if (sound_for)
      send(*fabric_.watch(gate), wire::RecordKind::path_answer, {its_switch, *sound_for}, question);
    return true;
  });
}

// The switch answered this node's probes before the other's later ones, if at all. So they are lost, and not
// late, once the socket has been read up to the answer's arrival.
void PathComparison::weigh_answers(Time now) {
  std::erase_if(answers_, [&](const auto& entry) {
    const auto& [subject, answer] = entry;
    if (paths_.troubled_since(subject.first) != answer.question.troubled_since) return true;
    if (answer.arrived_at > paths_.read_up_to()) return false;
    if (verdicts_.insert_or_assign(subject, now + kVerdictHolds).second) {
      has_new_verdict_ = true;
      ++version_;
    }
    return true;
  });
}

void PathComparison::ask(Time now, Ipv4Address its_switch, Time troubled_since) {
  Question& last = asked_[its_switch];
  const Time heavy_since = paths_.heavy_since(its_switch).value_or(Time{});
  const bool is_news = troubled_since != last.troubled_since || heavy_since > last.heavy_since;
  const bool is_urgent = !is_outdone_for({}, its_switch) && is_news;
  if (!is_urgent && now < last.asked_at + ownership::kRepeat) return;
  last = {troubled_since, now, heavy_since};
  std::erase_if(standbys_, [this](const auto& entry) {
    return fabric_.liveness(entry.second.incarnation) == ownership::Liveness::gone;
  });
  for (const auto& [name, standby] : standbys_)
    send(*fabric_.watch(standby), wire::RecordKind::path_question, {its_switch, {}}, last);
}

void PathComparison::send(node::Link& to, wire::RecordKind kind, Subject subject, Question question) {
  Writer out(fabric_.add(to, {kind, subject.second, {}, {{}, subject.first}}, kQuestionBytes));
  out.u64(question.troubled_since.time_since_epoch().count());
  out.u64(question.asked_at.time_since_epoch().count());
  out.u64(question.heavy_since.time_since_epoch().count());
}

}  // namespace perch::io
