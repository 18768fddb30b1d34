#include "io/counting/counter_transfer.h"

#include "node/counts.h"
#include "ownership/term.h"
#include "ownership/timing.h"

namespace perch::io {
namespace {

using ownership::next_term;
using ownership::term_of;

std::optional<proto::Counts> parsed(bool is_present, const std::string& bytes) {
  proto::Counts counts;
  return is_present && counts.ParseFromString(bytes) ? std::optional(std::move(counts)) : std::nullopt;
}

}  // namespace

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
    if (state_ != State::empty) earlier_.push_back(counts());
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
    if (follows(counts)) add(counts);
  }
  if (order.are_others_lost()) give_up(order);
  if (!lacks_term_) copy_ = {};
}

void CounterTransfer::add(const proto::Counts& counts) {
  counters_.add(counts, last_term_unix_ms_);
  first_term_ = Epoch{counts.first_term()};
  lacks_term_ = counts.has_lacks_term() ? std::optional(Epoch{counts.lacks_term()}) : std::nullopt;
}

// Counts that lack earlier ones have never been shown, and are added up. Of the others each includes all
// before it, so only the highest counts. That must be no lower than any that was shown: the leader's last
// reading is not, and neither is the end of an unbroken line of final counts and binding copies.
void CounterTransfer::give_up(const proto::EarlierCounts& order) {
  if (!lacks_term_) return;
  std::optional<proto::Counts> base = parsed(order.has_last_read(), order.last_read());
  const bool was_read = base.has_value();
  const uint32_t read_term = was_read ? base->last_term() : 0;

  std::vector<proto::Counts> pieces(order.counts().begin(), order.counts().end());
  for (proto::Counts& final : pieces) final.set_is_binding(true);
  if (!copy_.empty()) {
    proto::Counts& copy = pieces.emplace_back(copy_.counts(began_at_));
    if (order.has_unkept() && copy_.has_been_binding() && copy.last_term() >= order.unkept_from_term())
      copy.set_is_binding(true);
  }
  if (auto copy = parsed(order.has_copy(), order.copy())) pieces.push_back(*std::move(copy));
  std::ranges::stable_sort(pieces, std::greater{}, [](const proto::Counts& each) {
    return std::tuple(each.last_term(), !each.has_lacks_term(), each.forwarded_packets());
  });

  bool is_unbroken = true;
  for (const proto::Counts& piece : pieces) {
    const Epoch last{piece.last_term()};
    if (last >= first_term_ || (!was_read && !piece.is_binding())) continue;
    // Only the standby term, which has no copy, may lie between.
    is_unbroken = is_unbroken && follows(piece) && first_term_ <= next_term(next_term(last));
    if (piece.has_lacks_term()) {
      if (piece.first_term() > read_term && (was_read || is_unbroken)) add(piece);
    } else if (base) {
      node::raise(*base, piece);
    } else if (is_unbroken) {
      base = piece;
    }
  }
  lacks_term_.reset();
  copy_ = {};
  if (!base) return;
  if (const auto unkept = parsed(!order.unkept().empty(), order.unkept())) node::raise(*base, *unkept);
  counters_.add(*base, last_term_unix_ms_);
  counters_.note_gap(last_term_unix_ms_);
}

proto::Counts CounterTransfer::terms() const {
  proto::Counts counts;
  counts.set_first_term(raw(first_term_));
  counts.set_last_term(raw(last_term_));
  if (lacks_term_) counts.set_lacks_term(raw(*lacks_term_));
  return counts;
}

proto::Counts CounterTransfer::counts() const {
  proto::Counts counts = terms();
  counters_.write(counts);
  return counts;
}

std::vector<proto::Counts> CounterTransfer::all_counts() const {
  std::vector<proto::Counts> all = earlier_;
  if (state_ != State::empty) all.push_back(counts());
  return all;
}

void CounterTransfer::discard() {
  counters_ = {};
  copy_ = {};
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
  for (const proto::Counts& each : earlier_) *report.add_final_counts() = each;
  if (state_ == State::final) *report.add_final_counts() = counts();
  // A gate that had only stalled is back by then, and nothing is lost.
  report.set_are_earlier_counts_overdue(report.lacks_earlier_counts() &&
                                        now - began_at_ >= ownership::kGateCutOff);
}

}  // namespace perch::io
