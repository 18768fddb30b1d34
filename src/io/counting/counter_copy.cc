#include "io/counting/counter_copy.h"

namespace perch::io {
namespace {

constexpr size_t kPartBytes = 4096;  // and one more circuit, and the rest

}  // namespace

uint32_t CopySender::send_round(Time now, const CircuitCounters& counters, proto::Counts rest, Send send) {
  proto::CountsCopy part;
  part.set_round(++round_);
  part.set_is_whole(kept_.layout != counters.layout());
  sent_.layout = counters.layout();
  sent_.of_rows.resize(counters.rows());
  proto::Counts::Circuit circuit;
  size_t bytes = 0;
  for (size_t row = 0; row < counters.rows(); ++row) {
    sent_.of_rows[row] = counters.sum_of(row);
    if (!part.is_whole() && sent_.of_rows[row] == kept_.of_rows[row]) continue;
    if (bytes > kPartBytes) {
      send(part);
      part.set_part(part.part() + 1);
      part.clear_keys();
      part.clear_circuits();
      bytes = 0;
    }
    circuit.Clear();
    part.add_keys(counters.write_row(row, circuit));
    circuit.SerializeToString(part.add_circuits());
    bytes += sizeof(uint64_t) + part.circuits().rbegin()->size();
  }
  was_binding_ = now < binds_until_;
  if (was_binding_) bound_until_ = now + kBoundFor;
  counters.write_rest(rest);
  rest.set_is_binding(was_binding_);
  *part.mutable_rest() = std::move(rest);
  send(part);
  return round_;
}

bool CopySender::on_acknowledgement(Time now, uint32_t round) {
  if (round <= acknowledged_ || round > round_) return false;
  acknowledged_ = round;
  binds_until_ = now + kBindsFor;
  if (round == round_) kept_ = sent_;
  return !was_binding_;
}

bool CopySender::may_show(Time now, uint32_t round, bool is_owner_heard) const {
  return !bound_until_ || is_acknowledged(round) || (now >= *bound_until_ && is_owner_heard);
}

bool KeptCopy::on_part(Time now, Epoch term, proto::CountsCopy& part) {
  const std::tuple place{term, part.round(), part.part()};
  if (part.part() == 0 ? place < next_ : place != next_) return false;
  if (part.keys_size() != part.circuits_size() || (!part.is_whole() && term != term_)) return false;
  next_ = {term, part.round(), part.part() + 1};
  if (part.part() == 0) whole_.clear();
  // Counters only grow, so some circuits of a round do no harm without the others.
  Rows& rows = part.is_whole() ? whole_ : rows_;
  for (int i = 0; i < part.keys_size(); ++i) rows[part.keys(i)] = part.circuits(i);
  if (!part.has_rest()) return false;
  if (part.is_whole()) rows_ = std::exchange(whole_, {});
  rest_.Swap(part.mutable_rest());
  term_ = term;
  if (rest_.is_binding()) last_bound_term_ = term;
  came_at_ = now;
  return true;
}

proto::Counts KeptCopy::counts(Time successor_began_at) const {
  proto::Counts counts = rest_;
  for (const auto& [key, row] : rows_) (*counts.mutable_circuits())[key].ParseFromString(row);
  counts.set_is_binding(rest_.is_binding() && successor_began_at < came_at_ + kBindsFor);
  return counts;
}

}  // namespace perch::io
