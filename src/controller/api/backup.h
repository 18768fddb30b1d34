#pragma once

// The text of a backup, from the leader or from a stopped controller's disk. Beside the config it carries the
// tokens, the history and the audit log as etcd's own records, which every later release can read.

#include "config/tenant_names.h"
#include "controller/store/records.h"

namespace perch::controller {

struct SharedCustomer {
  CustomerId id{};
  std::shared_ptr<const CustomerRecord> record;
};

// `head` with these customers, as JSON, without their secrets, and with their tenants' present names.
std::string redacted_text(const config::Document& head, const std::vector<SharedCustomer>& customers,
                          const config::TenantNames& names);

// It has all that the site needs, or fails as too large to be restored. Only the config that old revisions
// replaced is left out for want of room.
Result<std::string> backup_text(const Stored& stored);

// For the leader, which cannot afford a copy of its customers. They come in the order of their names.
Result<std::string> backup_text(const Stored& rest, const std::vector<SharedCustomer>& customers);

// Of the site and customers of a backup that was read from `text`. It takes as long as printing them.
std::string config_digest(const config::Document& backup, const std::string& text);

// The tokens, history and audit log of a backup. One of an earlier release has none. If its config has been
// edited, so that it has another digest now, the history comes without undos.
Result<Stored> records_in(const config::Backup& backup, const std::string& digest);

}  // namespace perch::controller
