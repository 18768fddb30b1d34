#include "verdict.h"

#include <fmt/format.h>

namespace perch::sim {
namespace {

// A fault can destroy packets that were sent this long before it, and that a handover was holding.
constexpr Duration kInFlight = 500ms;

// Packets that are sent just after recovery may still meet a neighbour that is being resolved.
constexpr Duration kAfterRecovery = 200ms;

class Verdict {
 public:
  Verdict(const lab::Record& record, const Harm& harm)
      : record_(record), total_(record.total()), harm_(harm) {}

  void check_answers() {
    forbid(total_.config_lost, "acknowledged config changes were lost");
    forbid(total_.stale_accepted, "signs of a second owner reached a peer");
    forbid(total_.packets_misdelivered + total_.packets_corrupted, "packets were misdelivered or corrupted");
    forbid(total_.wrong_routes, "routes were wrong in the end");
    if (total_.longest_stale > 120s)
      violations_.push_back(fmt::format("a route was stale for {} s", to_seconds(total_.longest_stale)));
    if (total_.packets_sent == 0) violations_.emplace_back("no packet was sent");
  }

  void check_times_without_faults() {
    uint64_t early = 0;
    uint64_t late = 0;
    for (const lab::LossRun& loss : record_.losses) {
      if (loss.first + kInFlight < harm_.first_fault) early += loss.packets;
      if (loss.last - kAfterRecovery > harm_.recovered) late += loss.packets;
    }
    forbid(early, "packets were lost before any fault");
    forbid(late, "packets were lost after the site had recovered");
    const auto is_late_reset = [&](const lab::Incident& incident) {
      return incident.kind == lab::Incident::Kind::session_reset && incident.at > harm_.recovered;
    };
    forbid(std::ranges::count_if(record_.incidents, is_late_reset),
           "sessions were reset after the site had recovered");
  }

  void check(const Limits& limits) {
    if (limits.loss_window == kNoLoss) {
      forbid(total_.packets_lost - std::min(total_.packets_lost, harm_.relayed_frames_destroyed),
             "packets were lost");
    } else if (const Duration window = longest_loss_window(); window > limits.loss_window) {
      violations_.push_back(fmt::format("a customer lost packets over {} ms", window / 1ms));
    }
    if (limits.keeps_routes) forbid(total_.backbone_withdrawals, "routes were withdrawn from the backbone");
    if (!limits.keeps_sessions) return;
    forbid(total_.session_resets, "sessions were reset");
    forbid(total_.backbone_updates + total_.customer_updates, "updates had no cause");
    forbid(total_.packets_duplicated, "packets were duplicated");
  }

  std::vector<std::string> take() { return std::move(violations_); }

 private:
  void forbid(uint64_t count, std::string_view what) {
    if (count != 0) violations_.push_back(fmt::format("{} {}", count, what));
  }

  [[nodiscard]] Duration longest_loss_window() const {
    std::map<lab::CustomerIndex, Duration> first;
    for (const lab::LossRun& loss : record_.losses) {
      Duration& earliest = first.try_emplace(loss.customer, loss.first).first->second;
      earliest = std::min(earliest, loss.first);
    }
    Duration longest{};
    for (const lab::LossRun& loss : record_.losses)
      longest = std::max(longest, loss.last - first[loss.customer]);
    return longest;
  }

  const lab::Record& record_;
  lab::Figures total_;
  Harm harm_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> violations_in(const lab::Record& record, const Harm& harm, const Limits& limits) {
  Verdict verdict(record, harm);
  verdict.check_answers();
  verdict.check_times_without_faults();
  verdict.check(limits);
  return verdict.take();
}

}  // namespace perch::sim
