#include "config/as_path_nfa.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>

namespace perch::config {
namespace {

using State = AsPathNfa::State;

constexpr size_t kMaxStates = 4096;
constexpr unsigned kUnbounded = ~0U;

constexpr uint32_t label_of(char first, char last) {
  uint32_t label = 0;
  for (size_t bit = 0; const char c : AsPathNfa::kAlphabet)
    label |= (first <= c && c <= last ? 1U : 0U) << bit++;
  return label;
}
constexpr uint32_t kAnyCharacter = label_of(' ', '~');
constexpr uint32_t kDigit = label_of('0', '9');
constexpr uint32_t kSpace = label_of(' ', ' ');

struct Repeat {
  unsigned least = 1;
  unsigned most = 1;
};

// Recursive descent. Each rule adds the states that lead on from `from`, and returns the last of them.
class Parser {
 public:
  explicit Parser(std::string_view pattern) : rest_(pattern) {}

  Result<AsPathNfa> run() {
    nfa_.accepting = alternatives(add_state());
    if (!rest_.empty()) refuse("a ')' has no '('");
    if (error_ != nullptr) return fail("{}", error_);
    return std::move(nfa_);
  }

 private:
  State alternatives(State from) {
    const State end = add_state();
    do {
      State last = from;
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') last = piece(last);
      link(last, end);
    } while (skip("|"));
    return end;
  }

  // A repeated atom is parsed once for each of its copies.
  State piece(State from) {
    const std::string_view text = rest_;
    State first = follow(from);
    State last = atom(first);
    const std::optional<Repeat> repeat = take_repeat();
    if (!repeat) return last;
    skip("?");  // laziness makes no difference to whether there is a match

    const State end = add_state();
    if (repeat->least == 0) link(from, end);
    const std::string_view after = rest_;
    const unsigned copies = repeat->most == kUnbounded ? std::max(repeat->least, 1U) : repeat->most;
    for (unsigned copy = 1; copy <= copies && error_ == nullptr; ++copy) {
      if (copy > 1) {
        rest_ = text;
        first = follow(last);
        last = atom(first);
      }
      if (copy >= repeat->least) link(last, end);
    }
    if (repeat->most == kUnbounded) link(last, first);
    if (error_ == nullptr) rest_ = after;
    return end;
  }

  State atom(State from) {
    if (take_repeat()) refuse("a repetition has nothing to repeat");
    if (!skip("(?:") && !skip("(")) return follow(from, take_label());
    const State last = alternatives(from);
    if (!skip(")")) refuse("a '(' has no ')'");
    return last;
  }

  uint32_t take_label() {
    if (skip("^")) return AsPathNfa::kAtStart;
    if (skip("$")) return AsPathNfa::kAtEnd;
    if (skip("_")) return AsPathNfa::kAtStart | AsPathNfa::kAtEnd | kSpace;
    if (skip(".")) return kAnyCharacter;
    if (skip("[^")) return kAnyCharacter & ~take_set();
    if (skip("[")) return take_set();
    if (const auto label = take_class()) return *label;
    const char c = take_character();
    return label_of(c, c);
  }

  uint32_t take_set() {
    uint32_t set = 0;
    do {
      if (rest_.empty()) refuse("a '[' has no ']'");
      if (rest_.starts_with("[:")) refuse("named classes are not supported");
      const auto label = take_class();
      set |= label ? *label : take_range();
    } while (error_ == nullptr && !skip("]"));
    return set;
  }

  uint32_t take_range() {
    const char first = take_character();
    const char last = !rest_.starts_with("-]") && skip("-") ? take_character() : first;
    if (last < first) refuse("a range of characters runs backwards");
    return label_of(first, last);
  }

  std::optional<uint32_t> take_class() {
    if (skip("\\d") || skip("\\w")) return kDigit;
    if (skip("\\D") || skip("\\W")) return kAnyCharacter & ~kDigit;
    if (skip("\\s")) return kSpace;
    if (skip("\\S")) return kAnyCharacter & ~kSpace;
    return std::nullopt;
  }

  char take_character() {
    const bool escaped = skip("\\");
    if (rest_.empty()) {
      refuse("it ends too soon");
      return 0;
    }
    const char c = rest_[0];
    rest_.remove_prefix(1);
    if (escaped && std::isalnum(static_cast<unsigned char>(c)) != 0) refuse("an escape is not supported");
    return c;
  }

  // A '{' that starts no count stands for itself, as it does in a path.
  std::optional<Repeat> take_repeat() {
    if (skip("*")) return Repeat{0, kUnbounded};
    if (skip("+")) return Repeat{1, kUnbounded};
    if (skip("?")) return Repeat{0, 1};
    const std::string_view before = rest_;
    if (const auto least = skip("{") ? take_number() : std::nullopt) {
      const Repeat repeat{*least, skip(",") ? take_number().value_or(kUnbounded) : *least};
      if (skip("}")) {
        if (repeat.most < repeat.least) refuse("a count runs backwards");
        return repeat;
      }
    }
    rest_ = before;
    return std::nullopt;
  }

  std::optional<unsigned> take_number() {
    uint16_t number = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), number);
    if (error != std::errc{}) return std::nullopt;
    rest_.remove_prefix(end - rest_.data());
    return number;
  }

  bool skip(std::string_view text) {
    if (!rest_.starts_with(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }

  State add_state() {
    if (nfa_.edges.size() == kMaxStates) refuse("it repeats too much");
    nfa_.edges.emplace_back();
    return static_cast<State>(nfa_.edges.size() - 1);
  }

  void link(State from, State to, uint32_t label = AsPathNfa::kAlways) {
    nfa_.edges[from].push_back({label, to});
  }

  State follow(State from, uint32_t label = AsPathNfa::kAlways) {
    const State to = add_state();
    link(from, to, label);
    return to;
  }

  // Ends the input, so that every rule returns.
  void refuse(const char* why) {
    if (error_ == nullptr) error_ = why;
    rest_ = {};
  }

  std::string_view rest_;
  AsPathNfa nfa_;
  const char* error_ = nullptr;
};

}  // namespace

Result<AsPathNfa> AsPathNfa::parse(std::string_view pattern) { return Parser(pattern).run(); }

}  // namespace perch::config
