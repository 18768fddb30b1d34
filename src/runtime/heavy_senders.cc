#include "runtime/heavy_senders.h"

#include <algorithm>

namespace perch::runtime {

void HeavySenders::count(Queue queue, const Sender& sender) {
  Count& count = counts_[raw(queue)][sender.customer];
  ++count.samples;
  if (count.marks.size() < kMostDiversions / 2 || count.marks.contains(sender.mark))
    ++count.marks[sender.mark];
}

uint64_t HeavySenders::most_in(const Counts& counts) {
  uint64_t most = 0;
  for (const auto& [customer, count] : counts) most = std::max(most, count.samples);
  return most;
}

bool HeavySenders::divert_from(Queue queue) {
  constexpr uint64_t kLeastSamples = 16;  // fewer may be chance, and to divert them would gain nothing
  const Counts counts = std::exchange(counts_[raw(queue)], {});
  const uint64_t most = most_in(counts);
  const size_t before = diverted_.size();
  size_t weight = 0;
  for (const auto& entry : diverted_) weight += weight_of(std::get<Sender::Mark>(entry));
  for (const auto& [customer, count] : counts) {
    if (2 * count.samples < most || count.samples < kLeastSamples) continue;
    for (const auto& [mark, samples] : count.marks) {
      // Its own sessions are among the samples too, and are no part of the flood.
      if (queue == Queue::control && 2 * samples * count.marks.size() < count.samples) continue;
      if (weight + weight_of(mark) <= kMostDiversions && diverted_.emplace(customer, queue, mark).second)
        weight += weight_of(mark);
    }
  }
  return diverted_.size() != before;
}

bool HeavySenders::pardon_light() {
  constexpr uint64_t kLightPart = 8;
  const Counts counts = std::exchange(counts_[raw(Queue::excess)], {});
  const uint64_t most = most_in(counts);
  if (most < kLightPart * kLightPart) return false;  // too few to tell
  return std::erase_if(diverted_, [&](const auto& entry) {
           const auto found = counts.find(std::get<CustomerId>(entry));
           if (found == counts.end() || kLightPart * found->second.samples < most) return true;
           // Strangers count as one sender, but a mark of theirs may since have become a customer's.
           return found->first == CustomerId{} &&
                  !found->second.marks.contains(std::get<Sender::Mark>(entry));
         }) != 0;
}

bool HeavySenders::has_diverted(CustomerId customer) const {
  return std::ranges::any_of(diverted_,
                             [&](const auto& entry) { return std::get<CustomerId>(entry) == customer; });
}

std::vector<Diversion> HeavySenders::diversions() const {
  std::vector<Diversion> diversions;
  for (const auto& [customer, queue, mark] : diverted_) diversions.push_back({queue, mark});
  return diversions;
}

}  // namespace perch::runtime
