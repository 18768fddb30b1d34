#include "controller/api/audit.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include "base/legible.h"
#include "config/text.h"
#include "controller/api/responses.h"
#include "controller/api/tokens.h"

namespace perch::controller {
namespace {

constexpr size_t kChangesKept = 4000;
constexpr size_t kOthersKept = 500;   // of each kind
constexpr size_t kEarlierKept = 500;  // likewise
constexpr Rate kDenials{2, 30s};
constexpr size_t kMostRations = 256;  // beyond which a token's further addresses share one
constexpr size_t kMaxBodyBytes = 1 << 20;
constexpr size_t kMaxPathBytes = 200;
constexpr size_t kMaxTextBytes = 400;

// What a client has chosen must neither pass for the fields that follow it, nor push them off the record.
std::string one_word(std::string_view text, size_t max_bytes) {
  return legible(absl::StrReplaceAll(std::string(text), {{" ", "%20"}}), max_bytes);
}

// Each once, so that no name is lost behind repeats of another.
std::string words_of(const Json& value) {
  if (!value.is_array()) return value.is_string() ? value.get<std::string>() : to_text(value);
  std::set<std::string> seen;
  std::string words;
  for (const Json& item : value) {
    if (const auto [word, is_new] = seen.insert(words_of(item)); is_new)
      words += (words.empty() ? "" : ",") + *word;
  }
  return words;
}

std::string fields_of(const std::string& body, std::initializer_list<const char*> keys) {
  if (body.size() > kMaxBodyBytes) return "";
  const Json object = parse_shallow(body);
  std::string fields;
  for (const char* key : keys) {
    if (object.contains(key) && !object[key].empty() && object[key] != false)
      fields += fmt::format(" {}={}", key, one_word(words_of(object[key]), kMaxTextBytes));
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
  std::string what = fmt::format("{} {}", request.method, one_word(request.path, kMaxPathBytes));
  if (response.status == 200 || response.status == Audit::kPassedOn) {
    if (!request.parsed)
      what += fields_of(request.body,
                        {"name", "role", "customer", "expires_in_s", "to", "only", "unprotected", "nodes"});
    what += response.summary.empty() ? fields_of(response.body, {"revision", "deleted"})
                                     : " " + legible(response.summary, kMaxTextBytes);
  }
  return {.unix_s = unix_s,
          .who = request.caller.name,
          .role = request.caller.name.empty() ? "" : std::string(name_of(request.caller.access)),
          .from = one_word(request.from, kMaxPathBytes),
          .what = std::move(what),
          .status = static_cast<uint16_t>(response.status)};
}

std::string summary_of(const RevisionRecord& revision) {
  std::string summary = fmt::format("revision={} site={}", raw(revision.revision), revision.site);
  const auto add = [&](std::string_view verb, std::span<const std::string> names) {
    if (!names.empty())
      summary +=
          fmt::format(" {}={}", verb, fmt::join(names.first(std::min(names.size(), kMaxTextBytes)), ","));
  };
  add("lost_tokens", revision.lost_tokens);
  add("deleted", revision.deleted);
  add("created", revision.created);
  add("changed", revision.changed);
  return summary;
}

Audit::Audit(Ledger& ledger, const Stored& stored) : ledger_(ledger), records_(stored.audit) {
  for (const auto& [sequence, record] : records_) keep(sequence);
}

Audit::Kind Audit::kind_of(const AuditRecord& record) {
  if (record.status == 401 || record.status == 403) return Kind::denial;
  if (record.status != 200 && record.status != kPassedOn) return Kind::refusal;
  const std::string_view request = request_in(record);
  return request.starts_with("POST /v1/customers/") && request.ends_with("/capture") ? Kind::capture
                                                                                     : Kind::change;
}

bool Audit::begins_capture(Time now, CustomerId customer, const std::string& token, Time until) {
  std::erase_if(capturing_until_, [now](const auto& entry) { return entry.second <= now; });
  return capturing_until_.insert_or_assign({customer, token}, until).second;
}

bool Audit::is_within_ration(Time now, const AuditRecord& denial) {
  std::pair client{denial.who, denial.from};
  if (!denied_.contains(client)) {
    std::erase_if(denied_, [now](const auto& entry) { return entry.second.paid_until <= now; });
    if (denied_.size() >= kMostRations) client.second.clear();
  }
  return denied_[client].take(now, kDenials);
}

uint64_t Audit::add(Time now, const AuditRecord& record) {
  if (kind_of(record) == Kind::denial && !is_within_ration(now, record)) return 0;
  const uint64_t sequence = next_sequence();
  // A leader that dies just after the commit leaves only this line.
  if (record.status == 200 || record.status == kPassedOn)
    spdlog::info("event=requested {} request={:?}", caller_in(record), request_in(record));
  store(sequence, record);
  ledger_.then(std::bind_front(log_outcome, sequence, record));
  return sequence;
}

void Audit::settle(uint64_t sequence, int status, std::string_view remark) {
  const auto found = records_.find(sequence);
  if (found == records_.end() || found->second.status != kPassedOn) return;
  AuditRecord& record = found->second;
  record.status = static_cast<uint16_t>(status);
  record.what += remark;
  ledger_.put(keys::audit(sequence), record);
  log_outcome(sequence, record, Outcome::committed);  // its number is, and the node's word holds either way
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
  keep(sequence);

  Kept& kept = kept_[kind_of(record)];
  if (kept.earlier_count <= kEarlierKept) return;
  // Of tokens with as many, the one with the oldest.
  const auto most = std::ranges::max_element(kept.earlier, {}, [](const auto& entry) {
    return std::pair(entry.second.size(), UINT64_MAX - entry.second.front());
  });
  ledger_.erase(keys::audit(most->second.front()));
  records_.erase(most->second.front());
  most->second.pop_front();
  if (most->second.empty()) kept.earlier.erase(most);
  --kept.earlier_count;
}

void Audit::keep(uint64_t sequence) {
  const Kind kind = kind_of(records_.at(sequence));
  Kept& kept = kept_[kind];
  kept.latest.push_back(sequence);
  if (kept.latest.size() <= (kind == Kind::change ? kChangesKept : kOthersKept)) return;
  kept.earlier[records_.at(kept.latest.front()).who].push_back(kept.latest.front());
  kept.latest.pop_front();
  ++kept.earlier_count;
}

}  // namespace perch::controller
