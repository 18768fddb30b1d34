#include "controller/store/records.h"

#include <charconv>
#include <memory>

#include <xxhash.h>
#include <zstd.h>

#include "base/check.h"

namespace perch::controller {
namespace {

using keys::kEvents;

constexpr std::string_view kCustomers = "perch/state/customer/";
constexpr std::string_view kTerms = "perch/state/term/";
constexpr std::string_view kVacated = "perch/state/vacated/";
constexpr std::string_view kRevisions = "perch/state/revision/";
constexpr std::string_view kUndos = "perch/state/undo/";
constexpr std::string_view kDeleted = "perch/state/deleted/";
constexpr std::string_view kNodes = "perch/state/node/";
constexpr std::string_view kDrains = "perch/state/drain/";
constexpr std::string_view kTokens = "perch/state/token/";
constexpr std::string_view kAudit = "perch/state/audit/";
constexpr std::string_view kReceipts = "perch/state/receipt/";

constexpr uint8_t kCompressed = 0x80;  // in the format byte
constexpr size_t kChecksumBytes = 4;
constexpr size_t kMinCompressedBytes = 512;
constexpr size_t kMaxCompressedBytes = 512 << 20;  // both before compression

template <class Record>
bool decode_into(std::string_view value, Record& record) {
  auto decoded = decode<Record>(value);
  if (decoded) record = std::move(*decoded);
  return decoded.has_value();
}

// The pieces of an undo come in their order.
bool decode_into(std::string_view value, std::string& encoded) { return encoded += value, true; }

template <class Id, class Record>
bool decode_by_id(const Entry& entry, std::string_view prefix, std::map<Id, Record>& records) {
  std::underlying_type_t<Id> id = 0;
  std::from_chars(entry.key.data() + prefix.size(), entry.key.data() + entry.key.size(), id);
  return id != 0 && decode_into(entry.value, records[Id{id}]);
}

bool decode_entry(const Entry& entry, Stored& stored) {
  const std::string& key = entry.key;
  if (key == keys::kCatalog) return decode_into(entry.value, stored.catalog);
  if (key == keys::kFenced) return decode_into(entry.value, stored.fenced);
  if (key == keys::kTotals) return decode_into(entry.value, stored.totals);
  if (key == keys::kOutages) return decode_into(entry.value, stored.outages);
  if (key == keys::kTrial) return decode_into(entry.value, stored.trial_left_ms);
  if (key == keys::kTrials) return decode_into(entry.value, stored.trials);
  if (key == keys::kPatchTargets) return decode_into(entry.value, stored.patch_targets);
  if (key == keys::kDeletionsSince) return decode_into(entry.value, stored.deletions_since.emplace());
  if (key == keys::kAnsweredSwitches) return decode_into(entry.value, stored.answered_switches);
  if (key == keys::kPatch) return decode_into(entry.value, stored.patch.emplace());
  if (key == keys::kEra) return decode_into(entry.value, stored.era);
  if (key == keys::kHistoryLost) return stored.history_lost = true;
  if (key == keys::kForgottenTicket) return decode_into(entry.value, stored.forgotten_ticket);
  if (key.starts_with(kReceipts)) return decode_into(entry.value, stored.receipts.emplace_back());
  if (key.starts_with(kRevisions)) return decode_by_id(entry, kRevisions, stored.revisions);
  if (key.starts_with(kUndos)) return decode_by_id(entry, kUndos, stored.undos);
  if (key.starts_with(kDeleted)) return decode_by_id(entry, kDeleted, stored.deleted);
  if (key.starts_with(kCustomers)) return decode_by_id(entry, kCustomers, stored.customers);
  if (key.starts_with(kTerms)) return decode_by_id(entry, kTerms, stored.terms);
  if (key.starts_with(kVacated)) return decode_by_id(entry, kVacated, stored.vacated);
  if (key.starts_with(kTokens)) return decode_into(entry.value, stored.tokens[key.substr(kTokens.size())]);
  if (key.starts_with(kDrains)) return decode_into(entry.value, stored.drains[key.substr(kDrains.size())]);
  if (key.starts_with(kEvents))
    return decode_into(entry.value, stored.events[std::strtoull(key.c_str() + kEvents.size(), nullptr, 10)]);
  if (key.starts_with(kAudit))
    return decode_into(entry.value, stored.audit[std::strtoull(key.c_str() + kAudit.size(), nullptr, 10)]);
  return key.starts_with(kNodes) && decode_into(entry.value, stored.nodes[key.substr(kNodes.size())]);
}

std::string compress(Bytes archive) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  std::string compressed(ZSTD_compressBound(archive.size()), 0);
  const size_t size = ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(), archive.data(),
                                        archive.size(), 1);
  PERCH_CHECK(ZSTD_isError(size) == 0);
  return compressed.substr(0, size);
}

std::optional<Buffer> decompress(Bytes compressed) {
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());  // its errors are huge
  if (size > kMaxCompressedBytes) return std::nullopt;
  Buffer archive(size);
  if (ZSTD_decompress(archive.data(), size, compressed.data(), compressed.size()) != size)
    return std::nullopt;
  return archive;
}

std::string checksum_of(std::string_view content) {
  std::array<uint8_t, kChecksumBytes> checksum{};
  Writer(checksum).u32(static_cast<uint32_t>(XXH3_64bits(content.data(), content.size())));
  return std::string(text_of(checksum));
}

}  // namespace

std::string pack(Bytes archive, Format needed) {
  const bool is_compressed = archive.size() >= kMinCompressedBytes && archive.size() <= kMaxCompressedBytes;
  std::string value(1, static_cast<char>(raw(needed) | (is_compressed ? kCompressed : 0)));
  value += is_compressed ? compress(archive) : std::string(text_of(archive));
  return value += checksum_of(value);
}

Result<Unpacked> unpack(std::string_view value) {
  if (value.empty()) return fail("is damaged");
  const auto format = Format(value[0] & ~kCompressed);
  if (format >= kTenantFormat) {
    const std::string_view content = value.substr(0, value.size() - std::min(value.size(), kChecksumBytes));
    if (content.empty() || !value.ends_with(checksum_of(content))) return fail("is damaged");
    value = content;
  }
  if (!kStoredFormats.has(format)) return fail("is not in a format that this release knows");
  const Bytes rest = bytes_of(value.substr(1));
  auto archive = (value[0] & kCompressed) == 0 ? copy_of(rest) : decompress(rest);
  if (!archive) return fail("is damaged");
  return Unpacked{format, *std::move(archive)};
}

Error unreadable(const Entry& entry) {
  const auto unpacked = unpack(entry.value);
  return fail("{} {}", entry.key,
              unpacked ? "is not in a format that this release knows" : unpacked.error().message);
}

std::string keys::revision(Revision revision) { return fmt::format("{}{}", kRevisions, raw(revision)); }
std::string keys::undo(Revision revision, size_t piece) {
  return fmt::format("{}{}{}", kUndos, raw(revision), piece == 0 ? "" : fmt::format("/{:04}", piece));
}
std::string keys::deleted(Revision revision) { return fmt::format("{}{}", kDeleted, raw(revision)); }
std::string keys::customer(CustomerId id) { return fmt::format("{}{}", kCustomers, raw(id)); }
std::string keys::term(CustomerId id) { return fmt::format("{}{}", kTerms, raw(id)); }
std::string keys::vacated(CustomerId id) { return fmt::format("{}{}", kVacated, raw(id)); }
std::string keys::token(std::string_view hash) { return fmt::format("{}{}", kTokens, hash); }
std::string keys::events(uint64_t segment) { return fmt::format("{}{}", kEvents, segment); }
std::string keys::audit(uint64_t sequence) { return fmt::format("{}{}", kAudit, sequence); }
std::string keys::receipt(Ticket ticket, std::string_view by) {
  return fmt::format("{}{}.{}/{}", kReceipts, ticket.generation, ticket.number, by);
}
std::string keys::drain(std::string_view node) { return fmt::format("{}{}", kDrains, node); }
std::string keys::node(std::string_view name) { return fmt::format("{}{}", kNodes, name); }

Result<Stored> decode_state(const Listing& listing) {
  Stored stored;
  for (const Entry& entry : listing.entries) {
    if (!decode_entry(entry, stored)) return unreadable(entry);
  }
  if (!stored.customers.empty() && !stored.catalog.site) return fail("there are customers but no site");
  return stored;
}

}  // namespace perch::controller
