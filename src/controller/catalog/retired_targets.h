#pragma once

// The route targets that customers have given up, once their holds have ended. A restore can bring any of
// them back, and other vendors' PEs know no tenants. So a VPN that can reach them is given none that was a
// stranger's. Then no write that etcd loses can have put a stranger's offices on a backup's target.

#include "config/document.h"
#include "controller/catalog/target_users.h"
#include "controller/site/cell.h"

namespace perch::controller {

// How far a VPN meets other vendors' PEs. Borders give their peers' routes to whoever imports the target, so
// `vpn.external` only decides whether routes go the other way too.
enum class Exposure : uint8_t { none, imports, both_ways };
Exposure exposure_of(const config::Customer& customer, const config::Site* site);

class RetiredTargets {
 public:
  explicit RetiredTargets(Ledger& ledger) : ledger_(ledger) {}

  // Each customer's are stored under an id that nobody can have. To release 0.2.1 that record holds nothing,
  // so it drops it. Were it to keep it, its backups would name that id, and no release would restore them.
  static bool is_key(CustomerId key);
  void load(CustomerId key, VacatedRecord record) { records_[key] = std::move(record); }
  [[nodiscard]] const std::map<CustomerId, VacatedRecord>& records() const { return records_; }
  static config::Hold for_backup(CustomerId key, const VacatedRecord& record);

  void add(CustomerId id, const std::string& customer, const std::vector<config::Tenure>& tenures);

  // Only the former user's tenant, and those that it had named, may take one. The edits also lead from the
  // site `present` to `next`.
  [[nodiscard]] std::optional<TargetConflict> check(std::span<const CustomerEdit> edits, const Cell& present,
                                                    const config::Site* next) const;

 private:
  Ledger& ledger_;
  std::map<CustomerId, VacatedRecord> records_;
};

}  // namespace perch::controller
