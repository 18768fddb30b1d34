#include "controller/planning/packing.h"

#include <algorithm>
#include <numeric>

#include <absl/container/flat_hash_map.h>

#include "base/random.h"

namespace perch::controller {
namespace {

// The leader hears nobody meanwhile. A look is one copy held against one host.
constexpr int64_t kMostLooks = 500'000;
constexpr int64_t kLooksPerQuestion = 20;  // to the problem's surcharge()
constexpr size_t kMostAttempts = 2000;

// Room is easiest to make at the start, while the other hosts can still take a large table. So in turn none,
// one, two... of the largest copies go to any host, and not first to those that have room.
constexpr size_t kMostBold = 4;

class Packer {
 public:
  explicit Packer(const PackingProblem& problem)
      : problem_(problem),
        free_(problem.free_bytes),
        residents_(free_.size()),
        moved_to_(problem.copies.size()) {
    for (size_t copy = 0; copy < problem.copies.size(); ++copy) {
      const std::optional<size_t> host = problem.copies[copy].host;
      (host ? residents_[*host] : leaving_).push_back(copy);
    }
    std::ranges::stable_sort(leaving_, std::greater(), [this](size_t copy) { return bytes(copy); });
  }

  std::optional<std::vector<PackingStep>> cheapest() {
    if (!has_room_in_all()) return std::nullopt;
    std::optional<std::vector<PackingStep>> best;
    int64_t lowest = INT64_MAX;
    for (size_t attempt = 0; attempt < kMostAttempts && looks_ < kMostLooks && lowest > 0; ++attempt) {
      if (place_all(attempt % (kMostBold + 1)) && price() < lowest) {
        lowest = price();
        best = steps_;
      }
      undo_from(0);
    }
    return best;
  }

 private:
  [[nodiscard]] int64_t bytes(size_t copy) const { return problem_.copies[copy].bytes; }

  [[nodiscard]] bool has_room_in_all() const {
    int64_t spare = 0;
    for (const int64_t free : free_) spare += std::max<int64_t>(free, 0);
    for (const size_t copy : leaving_) spare -= bytes(copy);
    return spare >= 0;
  }

  int64_t price() {
    int64_t sum = 0;
    for (const auto& [copy, host] : steps_) sum += problem_.copies[copy].price + *surcharge(copy, host);
    return sum;
  }

  // ---- One attempt

  bool place_all(size_t bold) {
    for (size_t i = 0; i < leaving_.size(); ++i) {
      if (!place(leaving_[i], i < bold)) return false;
    }
    return true;
  }

  bool place(size_t copy, bool is_bold) {
    std::vector<size_t> hosts(free_.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    std::erase_if(hosts, [&](size_t host) { return !may_go(copy, host); });
    shuffle(hosts);
    std::ranges::stable_sort(hosts, {}, [&](size_t host) {
      return std::pair(!is_bold && free_[host] < bytes(copy), *surcharge(copy, host));
    });
    for (const size_t host : hosts) {
      if (!make_room(host, bytes(copy))) continue;
      take({copy, host});
      return true;
    }
    return false;
  }

  // Changes nothing if it fails.
  bool make_room(size_t host, int64_t wanted) {
    if (free_[host] >= wanted) return true;
    if (looks_ >= kMostLooks) return false;
    const size_t first = steps_.size();
    shuffle(residents_[host]);
    for (const size_t resident : residents_[host]) {
      if (free_[host] >= wanted) break;
      if (!moved_to_[resident]) move_aside(resident);
    }
    if (free_[host] < wanted) {
      undo_from(first);
      return false;
    }
    // A large one may have made the small ones before it needless.
    for (size_t step = steps_.size(); step-- > first;) {
      if (free_[host] - bytes(steps_[step].copy) >= wanted) undo(step);
    }
    return true;
  }

  void move_aside(size_t copy) {
    const size_t start = random_.below(free_.size());
    for (size_t n = 0; n < free_.size(); ++n, ++looks_) {
      const size_t host = (start + n) % free_.size();
      if (free_[host] >= bytes(copy) && may_go(copy, host)) return take({copy, host});
    }
  }

  bool may_go(size_t copy, size_t host) {
    ++looks_;
    const PackingProblem::Copy& facts = problem_.copies[copy];
    const auto is_on_host = [&](size_t each) {
      return problem_.copies[each].host == host || moved_to_[each] == host;
    };
    return !is_on_host(copy) && !(facts.twin && is_on_host(*facts.twin)) && surcharge(copy, host);
  }

  std::optional<int64_t> surcharge(size_t copy, size_t host) {
    const auto [known, is_new] = surcharges_.try_emplace({copy, host});
    if (is_new) {
      known->second = problem_.surcharge(copy, host);
      looks_ += kLooksPerQuestion;
    }
    return known->second;
  }

  void shuffle(std::vector<size_t>& list) {
    for (size_t n = list.size(); n > 1; --n) std::swap(list[n - 1], list[random_.below(n)]);
  }

  // ---- Its steps

  void take(PackingStep step) {
    steps_.push_back(step);
    moved_to_[step.copy] = step.host;
    shift(step, bytes(step.copy));
  }

  void undo(size_t index) {
    const PackingStep step = steps_[index];
    steps_.erase(steps_.begin() + static_cast<ptrdiff_t>(index));
    moved_to_[step.copy].reset();
    shift(step, -bytes(step.copy));
  }

  void undo_from(size_t first) {
    while (steps_.size() > first) undo(steps_.size() - 1);
  }

  void shift(PackingStep step, int64_t bytes) {
    free_[step.host] -= bytes;
    if (const std::optional<size_t> from = problem_.copies[step.copy].host) free_[*from] += bytes;
  }

  const PackingProblem& problem_;
  std::vector<int64_t> free_;
  std::vector<std::vector<size_t>> residents_;  // by host, before any step
  std::vector<size_t> leaving_;                 // the largest first
  std::vector<std::optional<size_t>> moved_to_;
  std::vector<PackingStep> steps_;
  absl::flat_hash_map<std::pair<size_t, size_t>, std::optional<int64_t>> surcharges_;
  Random random_;
  int64_t looks_ = 0;
};

}  // namespace

std::optional<std::vector<PackingStep>> pack(const PackingProblem& problem) {
  return Packer(problem).cheapest();
}

}  // namespace perch::controller
