#pragma once

// A routing policy, compiled.
//
// The prefixes of an UPDATE share their attributes, so it runs in two steps: narrow() tests the conditions on
// attributes, once, and decide() tests each prefix against the terms that are left.

#include <memory>

#include "base/cost.h"
#include "config/customer.h"
#include "routing/attributes.h"
#include "routing/prefix_list.h"
#include "routing/route.h"

namespace perch::routing {

// Immutable and cheap to copy. Two are equal if their terms are.
class Policy {
 public:
  using Terms = absl::InlinedVector<uint16_t, 8>;

  Policy() = default;  // rejects every route
  static Policy accept_all();

  // Stands alone, so that it can outlive the config that it came from.
  struct Definition {
    std::vector<config::Term> terms;
    std::vector<PrefixList> prefix_lists;  // those that the terms name

    static Definition of(const config::Policy& policy, const PrefixListsByName& prefix_lists);
    [[nodiscard]] uint64_t digest() const;
    bool operator==(const Definition&) const = default;
  };

  explicit Policy(Definition definition);

  // The terms that may match a route with these attributes.
  [[nodiscard]] Terms narrow(Family family, const Attributes& attributes,
                             std::optional<config::Validity> validity = {}, std::string_view tenant = {},
                             Protocol learned_by = Protocol::ebgp) const;
  [[nodiscard]] bool depends_on_prefix(const Terms& narrowed) const;

  // The terms that match, up to the one that decides.
  [[nodiscard]] Terms decide(const Terms& narrowed, const Prefix& prefix) const;
  [[nodiscard]] bool accepts(const Terms& matched) const;
  [[nodiscard]] std::optional<uint16_t> rejecting_term(const Terms& matched) const;
  // All that they set on such a route, as one step.
  [[nodiscard]] config::Set edit(const Terms& matched, const Attributes& attributes) const;

  // No prefix of this length or longer is ever accepted.
  [[nodiscard]] uint8_t length_limit(Family family) const;

  // The most that it takes to unpack attributes of this size, narrow, edit and encode them; and to decide.
  [[nodiscard]] Cost route_cost(size_t attribute_bytes) const;
  [[nodiscard]] Cost prefix_cost() const;
  [[nodiscard]] Cost compile_cost() const;
  [[nodiscard]] size_t allocated_bytes() const;  // without its named prefix lists

  [[nodiscard]] const Definition& definition() const;
  [[nodiscard]] uint64_t digest() const { return digest_; }
  bool operator==(const Policy& other) const { return digest_ == other.digest_; }

  // Only the digest is saved, as many peers share a policy. Until the table has put the real one in its
  // place, a loaded policy rejects every route.
  template <class Archive>
  void fields(Archive& a) {
    a(digest_);
  }

 private:
  struct Compiled;
  std::shared_ptr<const Compiled> compiled_;
  uint64_t digest_ = 0;
};

config::RouteProtocol protocol_of(Protocol learned_by, const Attributes& attributes);

}  // namespace perch::routing
