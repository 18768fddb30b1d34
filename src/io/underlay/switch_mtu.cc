#include "io/underlay/switch_mtu.h"

#include "io/underlay/probe_budget.h"

namespace perch::io {
namespace {

constexpr int kPairsToConfirm = 16;
constexpr int kMostSearches = 3;  // until the path counts as measured, since a router can spoil every one

}  // namespace

void SwitchMtu::recheck(bool is_in_doubt) {
  if (is_in_doubt) is_measured_ = false;
  is_routine_ = false;
  due_at_ = pair_due_at_ = {};
}

ProbedRouter* SwitchMtu::send(Time now, std::span<ProbedRouter> routers, SendPadded send_padded) {
  size_t wanted = 0;
  for (const ProbedRouter& router : routers) {
    if (router.is_responsive()) wanted = std::max(wanted, router.target.mtu);
  }
  if (phase_ != Phase::verify && wanted < fails_) enter(Phase::verify);
  const size_t size = phase_ == Phase::verify ? wanted : (passes_ + fails_) / 2;
  due_at_ = now + kPaddedProbeGap;  // unless an answer comes
  ProbedRouter* router = choose_router(routers, phase_ == Phase::confirm ? fails_ : size);
  if (router == nullptr) return nullptr;
  if (phase_ == Phase::confirm) send_padded(*router, kLongerProbeAddress, fails_);
  sent_ = Sent{router->target, now, size, false, false, phase_ == Phase::confirm && now < pair_due_at_};
  if (!sent_->is_only_longer) send_padded(*router, kPaddedProbeAddress, size);
  return router;
}

// A router can ignore what it likes, so after a loss another customer's is asked.
ProbedRouter* SwitchMtu::choose_router(std::span<ProbedRouter> routers, size_t size) {
  const CustomerId last = routers[router_ % routers.size()].target.customer;
  ProbedRouter* chosen = nullptr;
  for (size_t n = 0; n < routers.size(); ++n) {
    ProbedRouter& router = routers[(router_ + n + (changes_router_ ? 1 : 0)) % routers.size()];
    if (!router.is_alive() || router.target.mtu < size) continue;
    const bool is_best = !changes_router_ || router.target.customer != last;
    if (chosen == nullptr || is_best) chosen = &router;
    if (is_best) break;
  }
  if (chosen != nullptr) router_ = static_cast<size_t>(chosen - routers.data());
  return chosen;
}

void SwitchMtu::on_padded_reply(const ProbedRouter& router, uint8_t address) {
  if (!sent_ || sent_->to != router.target) return;
  sent_->has_passed |= address == kPaddedProbeAddress;
  sent_->has_longer_passed |= address == kLongerProbeAddress;
}

void SwitchMtu::on_answer(Time now, const ProbedRouter& router, std::span<const ProbedRouter> routers,
                          const Conditions& conditions) {
  if (!sent_ || sent_->to != router.target || router.proven_at() < sent_->at) return;
  if (sent_->is_only_longer) {
    is_routine_ = !sent_->has_longer_passed;
    if (!is_routine_) enter(Phase::verify);
    due_at_ = is_routine_ ? std::min(pair_due_at_, now + kTooLongProbeGap) : now + conditions.step_gap;
    return sent_.reset();
  }
  changes_router_ = !sent_->has_passed || phase_ == Phase::confirm;
  if (sent_->has_passed && limit_) limit_ = std::max(*limit_, sent_->size);
  Next next = phase_ == Phase::verify ? Next::retry : Next::step;
  if (sent_->has_passed || sent_->has_longer_passed || !conditions.has_missed) {
    if (phase_ == Phase::verify) {
      next = verify(conditions.is_lossy);
    } else {
      next = phase_ == Phase::search ? search(conditions.is_lossy) : confirm(routers);
    }
  }
  sent_.reset();
  is_routine_ = next == Next::recheck;
  is_measured_ |= is_routine_ || searches_ > kMostSearches;
  if (is_routine_) searches_ = 0;
  if (is_routine_ && phase_ == Phase::verify && !limit_) port_ = port_after(port_);
  due_at_ = now + std::array{conditions.step_gap, conditions.retry_gap, conditions.recheck_gap}.at(raw(next));
  pair_due_at_ = due_at_;
  if (phase_ == Phase::confirm && limit_ == passes_) due_at_ = std::min(due_at_, now + kTooLongProbeGap);
}

SwitchMtu::Next SwitchMtu::verify(bool is_lossy) {
  if (sent_->has_passed) {
    limit_.reset();
    losses_ = 0;
    ignores_padding_ = false;
    return Next::recheck;
  }
  if (ignores_padding_) return Next::recheck;
  if (!limit_ && ++losses_ < (is_lossy ? 10 : 3)) return Next::retry;
  passes_ = kSmallestProbedMtu - 1;
  fails_ = sent_->size;
  ++searches_;
  enter(Phase::search);
  return Next::step;
}

// A mistake here only costs time, as confirm() finds it out.
SwitchMtu::Next SwitchMtu::search(bool is_lossy) {
  if (!sent_->has_passed && ++losses_ < (is_lossy ? 4 : 2)) return Next::step;
  (sent_->has_passed ? passes_ : fails_) = sent_->size;
  losses_ = 0;
  if (passes_ + 1 < fails_) return Next::step;
  ignores_padding_ = passes_ < kSmallestProbedMtu;
  enter(ignores_padding_ ? Phase::verify : Phase::confirm);
  return ignores_padding_ ? Next::recheck : Next::step;
}

SwitchMtu::Next SwitchMtu::confirm(std::span<const ProbedRouter> routers) {
  if (sent_->has_longer_passed || (!sent_->has_passed && ++losses_ == kPairsToConfirm / 2)) {
    enter(Phase::verify);
    return Next::retry;
  }
  if (!sent_->has_passed) return Next::step;
  losses_ = 0;
  witnesses_.insert(sent_->to.customer);
  pairs_ = std::min(pairs_ + 1, kPairsToConfirm);
  if (pairs_ < kPairsToConfirm) return Next::step;

  // One customer's word sets no limit for another.
  const bool affects_only_witnesses = std::ranges::all_of(routers, [this](const ProbedRouter& router) {
    return router.target.mtu <= passes_ || witnesses_.contains(router.target.customer);
  });
  if (witnesses_.size() > 1 || witnesses_.contains(CustomerId{})) {
    limit_ = passes_;
    sole_witness_ = {};
  } else if (limit_ != passes_ && affects_only_witnesses) {
    limit_ = passes_;
    sole_witness_ = *witnesses_.begin();  // others may have circuits on which nobody is probed
  }
  return Next::recheck;
}

void SwitchMtu::enter(Phase phase) {
  phase_ = phase;
  losses_ = pairs_ = 0;
  witnesses_.clear();
}

}  // namespace perch::io
