#include "controller/api/audit.h"

#include <spdlog/spdlog.h>

#include "config/text.h"
#include "controller/api/responses.h"
#include "controller/api/tokens.h"

namespace perch::controller {
namespace {

constexpr size_t kChangesKept = 4000;
constexpr size_t kOthersKept = 500;  // of each kind
constexpr Rate kDenials{2, 30s};
constexpr size_t kMaxBodyBytes = 1 << 20;
constexpr size_t kMaxTextBytes = 300;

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

std::string caller_in(const AuditRecord& record) {
  return fmt::format("who={} role={} from={}", record.who, record.role, record.from);
}

// The method and the path, without what came of them.
std::string_view request_in(const AuditRecord& record) {
  return std::string_view(record.what).substr(0, record.what.find(' ', record.what.find(' ') + 1));
}

// A record that may not be stored has no number, as the next leader may give that to another.
void log_outcome(uint64_t sequence, const AuditRecord& record, Outcome outcome) {
  if (outcome == Outcome::committed) {
    return spdlog::info("event=audit sequence={} {} status={} request={:?}", sequence, caller_in(record),
                        record.status, record.what);
  }
  spdlog::info("event=audit {} status={} request={:?}", caller_in(record),
               record.status == 200 ? 504 : record.status, request_in(record));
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
  for (const auto& [sequence, record] : records_) kept_[kind_of(record)].push_back(sequence);
}

Audit::Kind Audit::kind_of(const AuditRecord& record) {
  if (record.status == 401 || record.status == 403) return Kind::denial;
  if (record.status != 200) return Kind::refusal;
  const std::string_view request = request_in(record);
  return request.starts_with("POST /v1/customers/") && request.ends_with("/capture") ? Kind::capture
                                                                                     : Kind::change;
}

bool Audit::begins_capture(Time now, CustomerId customer, const std::string& token, Time until) {
  std::erase_if(capturing_until_, [now](const auto& entry) { return entry.second <= now; });
  return capturing_until_.insert_or_assign({customer, token}, until).second;
}

void Audit::add(Time now, const AuditRecord& record) {
  if (kind_of(record) == Kind::denial && !denied_[record.who].take(now, kDenials)) return;
  const uint64_t sequence = next_sequence();
  // A leader that dies just after the commit leaves only this line.
  if (record.status == 200)
    spdlog::info("event=requested {} request={:?}", caller_in(record), request_in(record));
  store(sequence, record);
  ledger_.then(std::bind_front(log_outcome, sequence, record));
}

void Audit::restore(const std::map<uint64_t, AuditRecord>& earlier) {
  if (earlier.empty()) return;
  const auto own = std::exchange(records_, {});
  kept_.clear();
  for (const auto& [sequence, record] : own) ledger_.erase(keys::audit(sequence));
  for (const auto& [sequence, record] : earlier) store(sequence, record);
  for (const auto& [sequence, record] : own) store(next_sequence(), record);
}

void Audit::store(uint64_t sequence, const AuditRecord& record) {
  ledger_.put(keys::audit(sequence), records_[sequence] = record);

  std::deque<uint64_t>& kept = kept_[kind_of(record)];
  kept.push_back(sequence);
  if (kept.size() <= (kind_of(record) == Kind::change ? kChangesKept : kOthersKept)) return;
  ledger_.erase(keys::audit(kept.front()));
  records_.erase(kept.front());
  kept.pop_front();
}

}  // namespace perch::controller
