#pragma once

// What the validation of customers, policies and sites has in common.

#include <set>

#include "config/problem.h"
#include "config/site.h"
#include "config/text.h"

namespace perch::config {

inline constexpr size_t kMaxFilters = 1024;  // prefix lists, policies or ACLs
inline constexpr size_t kMaxTerms = 1024;    // of a policy or a chain

// Keeps the first problem that it is told of, and the path to what is being checked.
class Checker {
 public:
  template <class... Args>
  void require(bool holds, std::string_view key, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds && !problem_) problem_ = {std::string(key), fmt::format(format, std::forward<Args>(args)...)};
  }

  void within(std::string_view key, auto&& check) {
    if (problem_) return;
    check();
    if (problem_) problem_ = problem_->under(key);
  }

  template <class T>
  void each(std::string_view key, const std::vector<T>& items, size_t most, auto&& check) {
    require(items.size() <= most, key, "has {} entries; the most is {}", items.size(), most);
    for (size_t i = 0; i < items.size() && !problem_; ++i) {
      check(items[i]);
      if (problem_) problem_ = problem_->under(fmt::format("{}[{}]", key, i));
    }
  }

  template <class Set>
  void unique(std::string_view key, Set& seen, const typename Set::value_type& value) {
    require(seen.insert(value).second, key, "{} is given twice", value);
  }

  void range(std::string_view key, uint64_t value, uint64_t least, uint64_t most);
  void name(std::string_view key, std::string_view name);
  void description(std::string_view text, std::string_view key = "description");
  // An empty name refers to nothing. One of the site's is left to SharedChecker.
  void reference(std::string_view key, std::string_view name, const std::set<std::string_view>& names,
                 std::string_view list);
  void asn(std::string_view key, Asn asn);
  void hold_time(std::string_view key, uint16_t hold_s);
  void unicast(std::string_view key, const IpAddress& address);
  void host_of(std::string_view key, const IpAddress& address, const Prefix& subnet);
  void network(std::string_view key, const Prefix& prefix);
  void backbone_prefixes(std::string_view key, const std::vector<Prefix>& prefixes);
  void password(std::string_view key, std::string_view password);
  void bfd(const std::optional<Bfd>& bfd);
  void max_prefix(const std::optional<MaxPrefix>& max_prefix);
  void switches(const std::vector<Endpoint>& switches);

  [[nodiscard]] const std::optional<Problem>& problem() const { return problem_; }

  bool has_templates_filled_in = false;  // until then, a neighbour that names one cannot be judged
  bool allows_copies_of_shared = false;  // as router_of() adds them
  bool allows_any_text = false;          // if it is short enough

 private:
  std::optional<Problem> problem_;
};

// The names that a customer's policies and ACLs have.
struct Filters {
  std::set<std::string_view> policies;
  std::set<std::string_view> acls;
};

std::optional<Problem> check_customer(Checker check, const Customer& customer);
Filters check_filters(Checker& check, const Customer& customer);
void check_communities_of_route(Checker& check, const Communities& communities);
void check_shared(Checker& check, const Shared& shared);
void check_session_options(Checker& check, const Neighbour& neighbour);
void check_shared_targets(Checker& check, const Customer& customer);
// `shared` are the policies of the site that the customer uses.
void check_uses_of_conditions(Checker& check, const Customer& customer,
                              const std::set<const Policy*>& shared);
void check_evpn(Checker& check, const Evpn& evpn);
void check_borders(Checker& check, const Site& site);
void check_backbone_filter(Checker& check, const BackboneFilter& filter);

}  // namespace perch::config
