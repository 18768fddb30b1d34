#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/format.h"
#include "config/identifiers.h"

namespace perch::config {

// Written "10.0.0.0/8" for that prefix alone, or with "ge 16", "le 24" or both for those within it.
struct PrefixRange {
  Prefix prefix;
  uint8_t min_length = 0;
  uint8_t max_length = 0;

  bool operator==(const PrefixRange&) const = default;
};

struct PrefixList {
  std::string name;
  std::vector<PrefixRange> prefixes;
  std::string description;

  [[nodiscard]] Format since(const void* field) const {
    return field >= &description ? kTenantFormat : Format{};
  }
  bool operator==(const PrefixList&) const = default;
};

// A standard or a large community with `*` for some of its numbers: "64500:*", "*:666", "64500:*:7".
struct CommunityWildcard {
  bool is_large = false;
  LargeCommunity value;  // a standard one is in `global`
  LargeCommunity mask;   // likewise; zero where there is a `*`

  [[nodiscard]] bool matches(Community c) const {
    return !is_large && (raw(c) & mask.global) == value.global;
  }
  [[nodiscard]] bool matches(const LargeCommunity& c) const {
    return is_large &&
           LargeCommunity{c.global & mask.global, c.first & mask.first, c.second & mask.second} == value;
  }
  bool operator==(const CommunityWildcard&) const = default;
};

// Written as one list in which the kinds may be mixed.
struct Communities {
  std::vector<Community> standard;
  std::vector<ExtendedCommunity> extended;
  std::vector<LargeCommunity> large;
  std::vector<CommunityWildcard> wildcards;  // to match or to remove

  [[nodiscard]] size_t count() const {
    return standard.size() + extended.size() + large.size() + wildcards.size();
  }
  [[nodiscard]] bool empty() const { return count() == 0; }
  [[nodiscard]] Format since(const void* field) const {
    return field >= &wildcards ? kTenantFormat : Format{};
  }
  bool operator==(const Communities&) const = default;
};

// A route's state by RFC 6811. It is `unverified` if its session is not validated, or there was no data.
enum class Validity : uint8_t { unverified, not_found, valid, invalid };

// How the sandbox has a route, in the words of `perch show routes`.
enum class RouteProtocol : uint8_t { connected, static_route, aggregate, ebgp, ibgp };

// Every condition that is given must hold. With none, every route matches.
struct Match {
  std::optional<Family> family;
  std::string prefix_list;            // by name
  std::vector<PrefixRange> prefixes;  // any of them
  std::string as_path;           // a regex, searched in "64500 64501 {1,2}"; `_` is a space or either end
  Communities communities;       // any of them
  std::optional<Validity> rpki;  // only in a neighbour's import policy
  // Any of them, written as in SharedTarget; "" is a route that names none. Only in `vpn.import_policy`.
  std::vector<std::string> tenants;
  std::optional<RouteProtocol> protocol;
  std::optional<uint32_t> local_pref;

  [[nodiscard]] Format since(const void* field) const {
    if (field >= &tenants) return kPairsFormat;
    return field >= &rpki ? kTenantFormat : Format{};
  }
  bool operator==(const Match&) const = default;
};

struct Set {
  std::optional<uint32_t> local_pref;
  std::optional<uint32_t> med;
  std::vector<Asn> prepend;
  Communities remove_communities;  // before the additions
  Communities add_communities;
  std::optional<int32_t> local_pref_change;  // routing::Policy::edit() turns it into a `local_pref`

  [[nodiscard]] Format since(const void* field) const {
    return field >= &local_pref_change ? kPolicyFormat : Format{};
  }
  bool operator==(const Set&) const = default;
};

enum class Action : uint8_t { accept, reject, next };

// Terms match the route as it entered the policy, whatever earlier terms have set.
struct Term {
  std::string name;
  Match match;
  Set set;
  Action action = Action::accept;

  bool operator==(const Term&) const = default;
};

// The first term that accepts or rejects decides; a route that passes them all is rejected.
struct Policy {
  std::string name;
  std::vector<Term> terms;
  std::string description;

  [[nodiscard]] Format since(const void* field) const {
    return field >= &description ? kTenantFormat : Format{};
  }
  bool operator==(const Policy&) const = default;
};

// A session may name a chain of policies, which is as one policy with all their terms. It is held as their
// names with this between them; see chains.h.
inline constexpr char kChainSeparator = ',';
constexpr bool is_chain(std::string_view policy) {
  return policy.find(kChainSeparator) != std::string_view::npos;
}

// For the `since` of what has an `import_policy` and an `export_policy`.
bool holds_chain(const auto& session, const void* field) {
  return (field == &session.import_policy && is_chain(session.import_policy)) ||
         (field == &session.export_policy && is_chain(session.export_policy));
}

}  // namespace perch::config
