#include "controller/api/backup.h"

#include <absl/strings/escaping.h>

#include "config/one_line.h"
#include "config/secrets.h"
#include "config/size.h"
#include "controller/api/responses.h"
#include "controller/catalog/eras.h"
#include "security/token.h"

namespace perch::controller {
namespace {

using Records = std::map<std::string, std::string>;  // values, by their keys in etcd

// Of text: within the weight that a document may have beyond a site's. Only what is essential may take more.
constexpr size_t kMaxRecordsBytes = 14 << 20;
constexpr size_t kFramingBytes = 512;  // of the two keys in the document, the checksum and the digest

// With no more than this beside its customers and `kMaxRecordsBytes`, even the largest site's backup can be
// read.
constexpr size_t kSafeHeadBytes = 256 << 10;

constexpr char kConfigDigest[] = "config-sha256";  // among the records, but never in etcd

// What keeps customers off nodes. A patch's marks end with the patch, which no restore brings back.
Records precautions(const Stored& stored) {
  Records records;
  for (const auto& [name, node] : stored.nodes) {
    if (node.drain != DrainMark::none && node.drain != DrainMark::for_patch && node.solo_for == CustomerId{})
      records[keys::node(name)] = encode(node);
  }
  if (!stored.fenced.empty()) records[keys::kFenced] = encode(stored.fenced);
  for (const auto& [id, term] : stored.terms) {
    if (term.crashes.size() > term.pardoned)
      records[keys::term(id)] = encode(TermRecord{.crashes = term.crashes, .pardoned = term.pardoned});
  }
  return records;
}

Records essentials(const Stored& stored) {
  Records records = precautions(stored);
  if (!stored.catalog.tenant_names.empty())
    records[keys::kCatalog] = encode(CatalogRecord{.tenant_names = stored.catalog.tenant_names});
  for (const auto& [hash, token] : stored.tokens) {
    if (!token.revoked) records[keys::token(hash)] = encode(token);
  }
  for (const auto& [sequence, record] : stored.audit) records[keys::audit(sequence)] = encode(record);
  for (const auto& [revision, names] : stored.deleted) records[keys::deleted(revision)] = encode(names);
  if (stored.deletions_since) records[keys::kDeletionsSince] = encode(*stored.deletions_since);
  if (!stored.revisions.empty() && stored.revisions.rbegin()->second.trial == Trial::open)
    records[keys::kTrial] = encode(std::max(stored.trial_left_ms, 1u));
  if (!stored.trials.open.empty()) records[keys::kTrials] = encode(stored.trials);
  for (const auto& [revision, record] : stored.revisions) {
    records[keys::revision(revision)] = encode(record);
    if (const auto undo = stored.undos.find(revision);
        record.trial == Trial::open && undo != stored.undos.end())
      records[keys::undo(revision)] = undo->second;
  }
  return records;
}

// With as many of the latest undos as fit.
std::string records_text(const Stored& stored, const std::string& digest, size_t max_bytes) {
  const auto in_base64 = [](const Records& records) { return (save(records).size() / 3 + 1) * 4; };
  Records records = essentials(stored);
  size_t bytes = in_base64(records);
  for (auto undo = stored.undos.rbegin(); undo != stored.undos.rend(); ++undo) {
    if (records.contains(keys::undo(undo->first))) continue;
    Records more{{keys::undo(undo->first), undo->second}};
    bytes += in_base64(more);
    if (bytes > max_bytes) break;
    records.merge(more);
  }
  records[kConfigDigest] = digest;
  return absl::Base64Escape(std::string(text_of(save(records))));
}

// One at a time, as a JSON value of a whole site would take gigabytes.
std::string list_text(const auto& customers, const auto& json_of) {
  std::string text;
  for (const auto& customer : customers) {
    text += text.empty() ? R"(,"customers":[)" : ",";
    text += to_text(json_of(customer));
  }
  if (!text.empty()) text += ']';
  return text;
}

std::string join(const config::Document& head, const std::string& customers) {
  std::string text = to_text(config::to_json(head));
  text.insert(text.size() - 1, customers);
  return text;
}

std::string digest_of(const std::optional<config::Site>& site, const std::string& customers) {
  return security::hash_token((site ? to_text(config::to_json(*site)) : "") +
                              security::hash_token(customers));
}

config::Backup describe_backup(const Stored& stored, const std::vector<SharedCustomer>& customers) {
  config::Backup backup{raw(stored.catalog.last_id)};
  backup.has_tenants = true;
  for (const auto& [id, record] : customers) {
    backup.ids.push_back(raw(id));
    backup.own_targets.push_back(record->own_target);
  }
  const std::optional<config::Site>& site = stored.catalog.site;
  for (size_t index = 0; site && site->borders && index < site->borders->count(); ++index) {
    const std::string name = config::Borders::name_at(index);
    for (const auto& [id, record] : stored.customers) {
      if (record.config.name == name) backup.border_ids.push_back(raw(id));
    }
  }
  backup.io_nodes = io_nodes_for_backup(stored.era, stored.nodes);
  backup.holds = holds_for_backup(stored.vacated);
  for (const auto& [hash, token] : stored.tokens) {
    if (token.revoked) backup.revoked_tokens.push_back(hash);
  }
  return backup;
}

}  // namespace

std::string redacted_text(const config::Document& head, const std::vector<SharedCustomer>& customers,
                          const config::TenantNames& names) {
  config::Document shown = head;
  if (shown.site) shown.site = names.shown(config::redacted(*shown.site));
  return join(shown, list_text(customers, [&](const SharedCustomer& customer) {
                return config::to_json(names.shown(config::redacted(customer.record->config)));
              }));
}

Result<std::string> backup_text(const Stored& stored) {
  std::vector<SharedCustomer> customers;
  for (const auto& [id, record] : stored.customers) {
    if (!config::is_border_name(record.config.name))
      customers.push_back({id, std::make_shared<CustomerRecord>(record)});
  }
  std::ranges::sort(customers, {},
                    [](const SharedCustomer& customer) { return customer.record->config.name; });
  return backup_text(stored, customers);
}

Result<std::string> backup_text(const Stored& rest, const std::vector<SharedCustomer>& customers) {
  config::Document head{.based_on = raw(rest.catalog.revision), .site = rest.catalog.site};
  config::Backup& backup = head.backup.emplace(describe_backup(rest, customers));
  const std::string configs = list_text(
      customers, [](const SharedCustomer& customer) { return config::to_json(customer.record->config); });
  // The backup of the largest site must still be small enough to be restored.
  const size_t head_bytes = join(head, "").size();
  const size_t used = head_bytes + configs.size() + kFramingBytes;
  const size_t room = config::kMaxDocumentSize.bytes - std::min(used, config::kMaxDocumentSize.bytes);
  backup.records = records_text(rest, digest_of(head.site, configs), std::min(room, kMaxRecordsBytes));
  backup.records_sha256 = security::hash_token(backup.records);
  std::string text = join(head, configs);
  if (head_bytes <= kSafeHeadBytes && backup.records.size() <= std::min(room, kMaxRecordsBytes)) return text;
  if (const auto read = config::parse_document(text); !read)
    return fail("a backup of this site could not be restored: {}", to_string(read.error()));
  return text;
}

std::string config_digest(const config::Document& backup, const std::string& text) {
  const auto json_of = [](const config::Customer& customer) { return config::to_json(customer); };
  std::string customers = list_text(backup.customers, json_of);
  // What the parser has blanked is no edit.
  if (config::has_unicode_controls(text)) {
    const size_t at = config::without_unicode_controls(text).find(customers);
    if (at != std::string::npos) customers = text.substr(at, customers.size());
  }
  return digest_of(backup.site, customers);
}

Result<Stored> records_in(const config::Backup& backup, const std::string& digest) {
  if (backup.records.empty()) return Stored{};
  std::string archive;
  const bool is_intact = security::hash_token(backup.records) == backup.records_sha256 &&
                         absl::Base64Unescape(backup.records, &archive);
  auto records = is_intact ? load<Records>(bytes_of(archive)) : std::nullopt;
  if (!records) return fail("is damaged");
  const bool is_edited = (*records)[kConfigDigest] != digest;
  records->erase(kConfigDigest);
  Listing listing;
  for (auto& [key, value] : *records) listing.entries.push_back({key, std::move(value)});
  auto stored = decode_state(listing);
  if (stored && is_edited) stored->undos.clear();
  return stored;
}

}  // namespace perch::controller
