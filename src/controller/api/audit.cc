#include "controller/api/audit.h"

#include <spdlog/spdlog.h>

#include "config/text.h"
#include "controller/api/responses.h"
#include "controller/api/tokens.h"

namespace perch::controller {
namespace {

constexpr size_t kChangesKept = 4000;
constexpr size_t kDenialsKept = 500;
constexpr Rate kDenials{2, 30s};
constexpr size_t kMaxBodyBytes = 1 << 20;
constexpr size_t kMaxTextBytes = 300;

bool is_denial(const AuditRecord& record) { return record.status == 401 || record.status == 403; }

// Fit for one line of a log.
std::string tamed(std::string text) {
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~' || c == '"' || c == '\\'; }, '?');
  return text.size() <= kMaxTextBytes ? text : text.substr(0, kMaxTextBytes) + "...";
}

std::string words_of(const Json& value) {
  if (!value.is_array()) return value.is_string() ? value.get<std::string>() : to_text(value);
  std::string words;
  for (const Json& item : value) words += (words.empty() ? "" : ",") + words_of(item);
  return words;
}

std::string fields_of(const std::string& body, std::initializer_list<const char*> keys) {
  if (body.size() > kMaxBodyBytes) return "";
  const Json object = parse_shallow(body);
  std::string fields;
  for (const char* key : keys) {
    if (object.contains(key) && !object[key].empty() && object[key] != false)
      fields += fmt::format(" {}={}", key, words_of(object[key]));
  }
  return fields;
}

}  // namespace

AuditRecord describe(const Request& request, const Response& response, int64_t unix_s) {
  std::string what = fmt::format("{} {}", request.method, request.path);
  if (response.status == 200) {
    if (!request.parsed)
      what += fields_of(request.body, {"name", "role", "customer", "to", "unprotected", "nodes"});
    what +=
        response.summary.empty() ? fields_of(response.body, {"revision", "deleted"}) : " " + response.summary;
  }
  return {.unix_s = unix_s,
          .who = request.caller.name,
          .role = request.caller.name.empty() ? "" : std::string(name_of(request.caller.access)),
          .from = tamed(request.from),
          .what = tamed(std::move(what)),
          .status = static_cast<uint16_t>(response.status)};
}

std::string summary_of(const RevisionRecord& revision) {
  std::string summary = fmt::format("revision={} site={}", raw(revision.revision), revision.site);
  const auto add = [&](std::string_view verb, std::span<const std::string> names) {
    if (!names.empty())
      summary +=
          fmt::format(" {}={}", verb, fmt::join(names.first(std::min(names.size(), kMaxTextBytes)), ","));
  };
  add("deleted", revision.deleted);
  add("created", revision.created);
  add("changed", revision.changed);
  return summary;
}

Audit::Audit(Ledger& ledger, const Stored& stored) : ledger_(ledger), records_(stored.audit) {
  for (const auto& [sequence, record] : records_)
    (is_denial(record) ? denials_ : changes_).push_back(sequence);
}

bool Audit::begins_capture(Time now, CustomerId customer, const std::string& token, Time until) {
  std::erase_if(capturing_until_, [now](const auto& entry) { return entry.second <= now; });
  return capturing_until_.insert_or_assign({customer, token}, until).second;
}

void Audit::add(Time now, const AuditRecord& record) {
  if (is_denial(record) && !denied_[record.who].take(now, kDenials)) return;
  const uint64_t sequence = next_sequence();
  spdlog::info("event=audit sequence={} who={} role={} from={} status={} request=\"{}\"", sequence,
               record.who, record.role, record.from, record.status, record.what);
  store(sequence, record);
}

void Audit::restore(const std::map<uint64_t, AuditRecord>& earlier) {
  if (earlier.empty()) return;
  const auto own = std::exchange(records_, {});
  changes_.clear();
  denials_.clear();
  for (const auto& [sequence, record] : own) ledger_.erase(keys::audit(sequence));
  for (const auto& [sequence, record] : earlier) store(sequence, record);
  for (const auto& [sequence, record] : own) store(next_sequence(), record);
}

void Audit::store(uint64_t sequence, const AuditRecord& record) {
  ledger_.put(keys::audit(sequence), records_[sequence] = record);

  std::deque<uint64_t>& kept = is_denial(record) ? denials_ : changes_;
  kept.push_back(sequence);
  if (kept.size() <= (is_denial(record) ? kDenialsKept : kChangesKept)) return;
  ledger_.erase(keys::audit(kept.front()));
  records_.erase(kept.front());
  kept.pop_front();
}

}  // namespace perch::controller
