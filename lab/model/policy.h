#pragma once

// The policies that the lab configures, and its own account of what they do.
//
// Each attribute set carries a tag, as a community and as a transit AS. Term t of a policy picks out one tag,
// or one prefix length, and its number decides what it does; the last term accepts the rest.

#include <nlohmann/json_fwd.hpp>

#include "base/ids.h"
#include "lab/model/attributes.h"

namespace perch::lab {

using Tag = uint32_t;

constexpr uint32_t tag_community(Tag tag) { return 65000u << 16 | tag; }
constexpr uint32_t tag_as(Tag tag) { return 200'000 + tag; }

class Policy {
 public:
  enum class Side : uint8_t { import, export_ };

  Policy(Side side, uint32_t terms) : side_(side), selective_terms_(terms - 1) {}

  // How many tags there are to draw from. No term picks out the last.
  static constexpr uint32_t tags_for(uint32_t terms) { return terms < 16 ? 64 : 4 * terms; }

  [[nodiscard]] bool accepts(Tag tag) const {
    const uint32_t term = tag - first_tag();
    return term >= selective_terms_ || kind_of(term) != Kind::reject;
  }
  // Whether prefixes of this length are treated apart from the others of their set.
  [[nodiscard]] bool marks(uint8_t prefix_length) const {
    const uint32_t place = length_marked_by(0) - uint32_t{prefix_length};
    return place < 8 && 4 * place + raw(Kind::mark) < selective_terms_;
  }
  void rewrite(Tag tag, uint8_t prefix_length, Attributes& attributes) const;

  [[nodiscard]] nlohmann::json terms() const;

 private:
  enum class Kind : uint8_t {
    reject,  // by community
    prefer,  // by AS path: sets the local preference on import, prepends on export
    mark,    // by prefix length: adds a community and goes on to the next term
    set_med  // by community
  };

  static constexpr Kind kind_of(uint32_t term) { return static_cast<Kind>(term % 4); }
  static constexpr uint8_t length_marked_by(uint32_t term) { return static_cast<uint8_t>(22 - term / 4 % 8); }
  [[nodiscard]] Tag first_tag() const { return side_ == Side::import ? 0 : selective_terms_; }
  [[nodiscard]] uint32_t mark_of(uint32_t term) const { return 65001u << 16 | (first_tag() + term); }
  [[nodiscard]] nlohmann::json term(uint32_t term) const;

  Side side_;
  uint32_t selective_terms_;
};

}  // namespace perch::lab
