#pragma once

// Holds a node's reports back while the leader has not read the earlier ones. Changes gather at the node
// meanwhile, so a slow leader reads the latest state, and never a queue of old ones.

#include <deque>
#include <optional>

#include "base/time.h"
#include "proto/control.pb.h"

namespace perch::node {

class ReportWindow {
 public:
  // Just before the report is dated.
  void on_sent(Time now, const proto::Report& report) {
    if (report.complete()) unread_.clear();
    if (round_) unread_.push_back(now.time_since_epoch() / 1ns);
    if (unread_.size() > kMostNews) unread_.pop_front();
    if (!report.lacks_figures()) figures_round_ = round_;
    owes_answer_ = false;
  }

  void on_message(const proto::FromController& message) {
    // The Lead that opens the window may be far behind this order, and the node must not seem silent.
    owes_answer_ |= !message.has_lead();
    if (!message.has_lead()) return;
    const proto::Lead::Pace& pace = message.lead().pace();
    round_ = message.lead().has_pace() ? std::optional(pace.round()) : std::nullopt;
    while (!unread_.empty() && (!round_ || unread_.front() <= pace.read_up_to_ns())) unread_.pop_front();
  }

  [[nodiscard]] bool is_open(bool for_news) const {
    return owes_answer_ || unread_.size() < (for_news ? kMostNews : kMostRoutine);
  }

  [[nodiscard]] bool wants_figures() const { return !round_ || round_ != figures_round_; }

 private:
  // More than a node sends between two Leads that are on time.
  static constexpr size_t kMostRoutine = 4;
  static constexpr size_t kMostNews = 64;

  std::deque<int64_t> unread_;     // when each was sent
  std::optional<uint32_t> round_;  // none if the leader sets no pace
  std::optional<uint32_t> figures_round_;
  bool owes_answer_ = false;
};

}  // namespace perch::node
