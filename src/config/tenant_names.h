#pragma once

// A tenant keeps its first name for good, wherever it is matched: in routes, in stored config and in holds. A
// renaming only changes what people call it. So documents are translated as they come in and go out, and no
// node knows of a renaming. See journal/tenants-first-names.md.

#include <map>
#include <set>

#include "config/document.h"

namespace perch::config {

class TenantNames {
 public:
  using Table = std::map<std::string, std::string>;  // present names, by first name

  // The table is written with every revision.
  static constexpr size_t kMost = 5'000;

  TenantNames() = default;
  explicit TenantNames(const Table& table);

  [[nodiscard]] const Table& table() const { return present_; }
  [[nodiscard]] bool empty() const { return present_.empty(); }

  // A name that no renaming has touched is its own answer.
  [[nodiscard]] const std::string& present(const std::string& first) const;
  [[nodiscard]] const std::string& first(const std::string& present) const;

  // With these tenants called so. A tenant that gets its first name again has no entry.
  [[nodiscard]] TenantNames with(const Table& changes) const;

  // Fails if two tenants would have one name.
  [[nodiscard]] std::optional<Problem> check() const;

  // From stored config to what people are shown.
  [[nodiscard]] Customer shown(Customer customer) const;
  [[nodiscard]] Site shown(Site site) const;
  [[nodiscard]] bool is_shown_alike(const Customer& customer, const TenantNames& other) const;

  // From what people write to what is stored. A list may name a tenant by either name, and a pattern covers
  // it by either. But no customer can be given to a first name that has been replaced: that may mean a
  // stranger.
  [[nodiscard]] Result<Document, Problem> stored(Document document) const;

  // Fails if stored config would not mean what it is shown to, as it has a renamed tenant's present name for
  // somebody else.
  [[nodiscard]] std::optional<Problem> check(const Customer& customer) const;
  [[nodiscard]] std::optional<Problem> check(const Shared& shared) const;

 private:
  using List = std::vector<std::string>;

  [[nodiscard]] List missed_by(const List& list) const;
  [[nodiscard]] std::optional<Problem> check_lists(const auto& holder) const;

  Table present_;
  Table first_;  // by present name
};

// All the names and patterns in `tenant`, `with` and `tenants`.
void add_tenants_named(const Customer& customer, std::set<std::string>& names);
void add_tenants_named(const Shared& shared, std::set<std::string>& names);

}  // namespace perch::config
