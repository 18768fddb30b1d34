#include "ownership/notices.h"

#include <utility>

#include "ownership/timing.h"

namespace perch::ownership {

void Notices::set(std::vector<Incarnation> unreached, std::vector<Notice::Learner> learners) {
  unreached_ = std::move(unreached);
  notice_.learners = std::move(learners);
  repeat_at_ = {};
}

void Notices::on_leaderless(Time now, const Process& from) {
  if (std::ranges::count(unreached_, from.incarnation) == 0) return;
  std::erase_if(answers_, [&](const auto& answer) { return answer.first == from.incarnation; });
  answers_.emplace_back(from.incarnation, now + kNoticeAnswerHolds);
  std::ranges::sort(answers_);
}

Time Notices::poll(Time now, const SignalPort& port, const Members& running, Epoch epoch,
                   const Members& latest) {
  const bool is_idle = unreached_.empty() && !notice_.is_deleted;
  if (std::exchange(notice_.epoch, epoch) != epoch || is_idle) {
    answers_.clear();
    repeat_at_ = {};
  }
  if (is_idle) return kNever;
  std::erase_if(answers_, [now](const auto& answer) { return now >= answer.second; });
  if (now < repeat_at_) return repeat_at_;
  notice_.next = latest.epoch;
  notice_.next_owner = latest.owner.incarnation;
  running.for_each_host([&](const Process& host) {
    if (notice_.is_deleted || std::ranges::count(unreached_, host.incarnation) != 0) port.send(host, notice_);
  });
  return repeat_at_ = now + kRepeatNotice;
}

std::vector<Incarnation> Notices::leaderless() const {
  std::vector<Incarnation> hosts;
  for (const auto& [host, until] : answers_) hosts.push_back(host);
  return hosts;
}

}  // namespace perch::ownership
