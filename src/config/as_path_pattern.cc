#include "config/as_path_pattern.h"

#include <algorithm>
#include <array>
#include <map>

#include "config/as_path_nfa.h"

namespace perch::config {
namespace {

constexpr size_t kColumns = 16;
constexpr size_t kEndColumn = AsPathNfa::kAlphabet.size();
// The two states that end a search.
constexpr uint16_t kFound = 0;
constexpr uint16_t kNotFound = kColumns;

constexpr size_t kMaxStates = 1024;
constexpr Cost kMaxCompileCost = 2 * kMillisecond;
constexpr Cost kNfaStateCost = 60;
constexpr Cost kTransitionCost = 100;
constexpr Cost kEdgeCost = 8;

constexpr auto kColumnOf = [] {
  std::array<uint8_t, 256> columns{};
  for (uint8_t column = 0; const char c : AsPathNfa::kAlphabet) columns[static_cast<uint8_t>(c)] = column++;
  return columns;
}();

}  // namespace

// The subset construction. Every set has the NFA's first state, as a match may start anywhere.
class AsPathPattern::Builder {
 public:
  explicit Builder(AsPathNfa nfa) : nfa_(std::move(nfa)), seen_in_(nfa_.edges.size()) {}

  Result<AsPathPattern> run() {
    built_.compile_cost_ = kNfaStateCost * nfa_.edges.size();
    built_.next_.resize(2 * kColumns);
    const Set start = closure({AsPathNfa::kFirst}, AsPathNfa::kAtStart);
    built_.start_ = accepts(start) ? kFound : add_row(start);
    for (size_t row = 0; row < sets_.size(); ++row) {
      fill_row(row);
      if (sets_.size() > kMaxStates || built_.compile_cost_ > kMaxCompileCost) {
        return fail("it is too complex; shorten it, or put fewer wildcards of fixed length after a digit");
      }
    }
    built_.next_.shrink_to_fit();
    return std::move(built_);
  }

 private:
  using Set = std::vector<AsPathNfa::State>;

  void fill_row(size_t row) {
    const Set set = sets_[row];
    const size_t offset = (row + 2) * kColumns;
    for (size_t column = 0; column < kEndColumn; ++column) {
      const uint16_t next = state_of(closure(step(set, column), 0));
      built_.next_[offset + column] = next;
    }
    const uint32_t position = AsPathNfa::kAtEnd | (row == 0 ? AsPathNfa::kAtStart : 0);
    built_.next_[offset + kEndColumn] = accepts(closure(set, position)) ? kFound : kNotFound;
  }

  Set step(const Set& from, size_t column) {
    Set to{AsPathNfa::kFirst};
    for (const AsPathNfa::State state : from) {
      for (const AsPathNfa::Edge& edge : edges_of(state)) {
        if ((edge.label >> column & 1) != 0) to.push_back(edge.to);
      }
    }
    return to;
  }

  // With all that can be reached without a character, in order. `set` has no state twice.
  Set closure(Set set, uint32_t position) {
    ++closures_;
    for (const AsPathNfa::State state : set) seen_in_[state] = closures_;
    for (size_t i = 0; i < set.size(); ++i) {
      for (const AsPathNfa::Edge& edge : edges_of(set[i])) {
        if ((edge.label & (position | AsPathNfa::kAlways)) == 0 || seen_in_[edge.to] == closures_) continue;
        seen_in_[edge.to] = closures_;
        set.push_back(edge.to);
      }
    }
    std::ranges::sort(set);
    return set;
  }

  const std::vector<AsPathNfa::Edge>& edges_of(AsPathNfa::State state) {
    built_.compile_cost_ += kEdgeCost * (1 + nfa_.edges[state].size());
    return nfa_.edges[state];
  }

  [[nodiscard]] bool accepts(const Set& set) const { return std::ranges::binary_search(set, nfa_.accepting); }

  uint16_t state_of(const Set& set) {
    built_.compile_cost_ += kTransitionCost;
    if (accepts(set)) return kFound;
    const auto [known, is_new] = states_.try_emplace(set);
    if (is_new) known->second = add_row(set);
    return known->second;
  }

  uint16_t add_row(const Set& set) {
    sets_.push_back(set);
    built_.next_.resize(built_.next_.size() + kColumns);
    return static_cast<uint16_t>(built_.next_.size() - kColumns);
  }

  AsPathNfa nfa_;
  AsPathPattern built_;
  std::vector<Set> sets_;  // by row, after the two that end a search
  std::map<Set, uint16_t> states_;
  std::vector<uint32_t> seen_in_;  // by NFA state: the last closure that reached it
  uint32_t closures_ = 0;
};

Result<AsPathPattern> AsPathPattern::compile(std::string_view pattern) {
  auto nfa = AsPathNfa::parse(pattern);
  if (!nfa) return nfa.error();
  return Builder(*std::move(nfa)).run();
}

bool AsPathPattern::is_found_in(std::string_view path) const {
  size_t state = start_;
  // The column is added to the pointer first, so that each lookup waits only for the one before.
  for (const char c : path) {
    if (state == kFound) return true;
    state = (next_.data() + kColumnOf[static_cast<uint8_t>(c)])[state];
  }
  return state == kFound || next_[state + kEndColumn] == kFound;
}

}  // namespace perch::config
