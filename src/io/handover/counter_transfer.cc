#include "io/handover/counter_transfer.h"

#include "ownership/term.h"
#include "ownership/timing.h"

namespace perch::io {

using ownership::term_of;

void CounterTransfer::on_signal(const ownership::Signal& signal) {
  if (const auto* ready = std::get_if<ownership::Ready>(&signal))
    ran_ = std::max(ran_, term_of(ready->served));
  if (const auto* ack = std::get_if<ownership::LeaveAck>(&signal))
    ran_ = std::max({ran_, term_of(ack->last_epoch), term_of(ack->high_water_mark.epoch)});
}

void CounterTransfer::follow_gate(Time now, Epoch epoch, bool holds_frames, uint64_t unix_ms) {
  if (epoch == Epoch{}) {
    if (state_ == State::counting && !holds_frames) state_ = State::final;
    return;
  }
  const Epoch term = term_of(epoch);
  if (term == last_term_) return;
  if (state_ == State::empty || ran_ > last_term_) {
    if (state_ != State::empty) earlier_.push_back(final_counts());
    counters_.clear(unix_ms);
    first_term_ = term;
    began_at_ = now;
    lacks_term_ = term == ownership::kFirstEpoch ? std::nullopt : std::optional(ran_);
  }
  state_ = State::counting;
  ran_ = last_term_ = term;
  last_term_unix_ms_ = unix_ms;
}

void CounterTransfer::on_assign(const ownership::Term& term, Incarnation self) {
  // The leader forgets terms only when a later one has run, whose members may all be gone by now.
  if (state_ != State::empty && term.oldest().gate.incarnation != self)
    ran_ = std::max(ran_, term.oldest().epoch);
  if (std::exchange(assigned_term_, term.members.epoch) == term.members.epoch) return;
  witnesses_.clear();
  for (const ownership::Members& each : term.earlier) {
    if (each.standby && each.standby->incarnation != self)
      witnesses_.push_back({each.standby->incarnation, each.owner.incarnation});
  }
}

void CounterTransfer::doubt_silent_terms(const ownership::Peers& peers) {
  if (last_term_ < assigned_term_) return;
  const auto is_silent = [&](Incarnation each) {
    return peers.liveness(each) >= ownership::Liveness::silent;
  };
  for (const auto& both : std::exchange(witnesses_, {})) {
    if (std::ranges::all_of(both, is_silent)) counters_.note_gap(last_term_unix_ms_);
  }
}

bool CounterTransfer::follows(const proto::Counts& counts) const {
  const Epoch last{counts.last_term()};
  if (!lacks_term_ || last >= first_term_) return false;
  return ownership::next_term(last) == first_term_ || (*lacks_term_ != Epoch{} && last >= *lacks_term_);
}

void CounterTransfer::on_order(const proto::EarlierCounts& order) {
  std::erase_if(earlier_, [&](const proto::Counts& each) { return each.last_term() < order.forget_below(); });
  if (state_ == State::final && raw(last_term_) < order.forget_below()) state_ = State::empty;

  if (state_ != State::counting || Epoch{order.before_term()} != first_term_) return;
  for (const proto::Counts& counts : order.counts()) {
    if (!follows(counts)) continue;
    counters_.add(counts);
    first_term_ = Epoch{counts.first_term()};
    lacks_term_ = counts.has_lacks_term() ? std::optional(Epoch{counts.lacks_term()}) : std::nullopt;
  }
  if (!order.are_others_lost() || !lacks_term_) return;
  lacks_term_.reset();
  // No counts that lacked earlier ones have ever been read, so these have none of ours.
  if (proto::Counts last_read; order.has_last_read() && last_read.ParseFromString(order.last_read())) {
    counters_.add(last_read);
    counters_.note_gap(last_term_unix_ms_);
  }
}

proto::Counts CounterTransfer::final_counts() const {
  proto::Counts counts;
  counters_.write(counts);
  counts.set_first_term(raw(first_term_));
  counts.set_last_term(raw(last_term_));
  if (lacks_term_) counts.set_lacks_term(raw(*lacks_term_));
  return counts;
}

void CounterTransfer::discard() {
  counters_ = {};
  state_ = State::empty;
  earlier_.clear();
}

void CounterTransfer::report_state(proto::GateReport& report) const {
  if (state_ != State::counting) return;
  report.set_counts_from_term(raw(first_term_));
  report.set_counts_to_term(raw(last_term_));
  report.set_lacks_earlier_counts(lacks_term_.has_value());
}

void CounterTransfer::report_counts(Time now, proto::GateReport& report) const {
  for (const proto::Counts& counts : earlier_) *report.add_final_counts() = counts;
  if (state_ == State::final) *report.add_final_counts() = final_counts();
  // A gate that had only stalled is back by then, and nothing is lost.
  report.set_are_earlier_counts_overdue(report.lacks_earlier_counts() &&
                                        now - began_at_ >= ownership::kGateCutOff);
}

}  // namespace perch::io
