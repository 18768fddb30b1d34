#pragma once

// Config as text. docs/config.md is the reference.

#include <chrono>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"
#include "base/retention.h"
#include "config/problem.h"
#include "config/site.h"

namespace perch::config {

// An I/O node's process at the time of a backup.
struct IoNode {
  std::string name;
  uint64_t incarnation = 0;
  Ipv4Address address;
  uint16_t port = 0;

  bool operator==(const IoNode&) const = default;
};

// The longest that a peer keeps a route which no sandbox sends any more (docs/guarantees.md).
inline constexpr std::chrono::seconds kStaleRouteLifetime = retention::kPromise;

// A router that has the route from a reflector may keep it as long again, if that reflector is lost.
inline constexpr std::chrono::seconds kLongestHold = 2 * kStaleRouteLifetime + std::chrono::seconds{60};

// What a customer gave up while it had that tenant.
struct Tenure {
  std::string tenant;
  std::vector<SharedTarget> targets;
  std::vector<Prefix> public_prefixes;
  std::vector<ExtendedCommunity> internet_targets;

  [[nodiscard]] bool empty() const {
    return targets.empty() && public_prefixes.empty() && internet_targets.empty();
  }
  bool operator==(const Tenure&) const = default;
};

// What a customer had given up so lately that routes to it may have been left; see
// controller/catalog/vacated.h.
struct Hold {
  uint32_t id = 0;
  std::string name;
  std::optional<Ipv4Address> address;
  std::optional<Label> label;
  std::vector<SharedTarget> targets;
  std::string tenant;           // empty stands for `name`
  bool retired = false;         // no route is left, but the label still goes to no other tenant
  std::vector<Tenure> tenures;  // its Internet access, and its earlier tenants' targets

  bool operator==(const Hold&) const = default;
};

// What only a backup has: enough to keep a restored site from handing out any route target a second time,
// and to recognize the customers that its nodes are still serving.
struct Backup {
  uint32_t last_id = 0;
  std::vector<ExtendedCommunity> own_targets;  // one for each customer
  std::vector<uint32_t> ids;                   // likewise
  std::vector<IoNode> io_nodes;                // which may be serving them unheard
  std::vector<std::string> revoked_tokens;     // their hashes
  std::vector<Hold> holds;
  bool has_tenants =
      false;  // set by every writer; parse_document() upgrades the backups of format 4, which lack it
  std::string records;  // tokens, history and audit log; see controller/api/backup.h
  std::string records_sha256;
  std::vector<uint32_t> border_ids;  // as Borders::addresses

  bool operator==(const Backup&) const = default;
};

struct Document {
  std::optional<uint64_t> based_on;  // the revision that its author had before them
  std::optional<Site> site;
  std::vector<Customer> customers;
  std::optional<Backup> backup;

  bool operator==(const Document&) const = default;
};

// From YAML or JSON. The site and each customer have passed validate() and check_cost(), and no two customers
// share a name. What depends on other customers, or on a customer and its site together, is the controller's
// to check.
Result<Document, Problem> parse_document(std::string_view text);

// The line of the key at `path`, or of the nearest one around it that the text has. Zero if there is none.
[[nodiscard]] uint32_t line_of(std::string_view text, std::string_view path);

// The canonical form: defaults are left out, and it parses back to an equal value. Secrets are included.
[[nodiscard]] nlohmann::json to_json(const Site& site);
[[nodiscard]] nlohmann::json to_json(const Customer& customer);
[[nodiscard]] nlohmann::json to_json(const Document& document);
[[nodiscard]] std::string to_yaml(const Document& document);

}  // namespace perch::config
