#include "border/subscription.h"

#include "bgp/update_writer.h"

namespace perch::border {
namespace {

constexpr Cost kStepCost = 500;
constexpr Cost kReadRecordCost = 40;
constexpr Cost kSentPathCost = 200;
constexpr Cost kCrossingPathCost = 1000;
constexpr Cost kSentByteCost = 3;  // with TCP's work on it
constexpr size_t kMostRecordsInATurn = 256;

size_t count_packed(Bytes prefixes) {
  size_t count = 0;
  for (Reader in(prefixes); !in.empty(); ++count) take_packed(in);
  return count;
}

void withdraw(TableKey key, Bytes prefixes, Buffer& out) {
  bgp::UpdateWriter(out, bgp::vpn(key.family), {}, {key.rd}).withdraw(prefixes);
}

// Joins neighbouring records that have one path into the same UPDATEs.
class UpdatePacker {
 public:
  UpdatePacker(TableKey key, const RdTable& table, Buffer& out, const Crossing* crossing = nullptr)
      : key_(key), table_(table), out_(out), crossing_(crossing) {}

  void add(const Record& record) {
    if (record.source != first_.source || !std::ranges::equal(record.difference, first_.difference)) finish();
    if (first_.prefixes.empty()) {
      first_ = record;
      return;
    }
    if (joined_.empty()) append(joined_, first_.prefixes);
    append(joined_, record.prefixes);
  }

  void finish() {
    if (first_.prefixes.empty()) return;
    const Path path = table_.path_of(first_);
    const Bytes prefixes = joined_.empty() ? first_.prefixes : joined_;
    bgp::UpdateWriter writer(out_, bgp::vpn(key_.family), IpAddress::from(path.next_hop),
                             {key_.rd, path.label});
    if (crossing_ == nullptr) {
      writer.announce(path.attributes, prefixes);
    } else if (const auto attributes = crossing_->outward(path.attributes)) {
      writer.announce(*attributes, prefixes);
    } else {
      withdraw(key_, prefixes, out_);
    }
    first_ = {};
    joined_.clear();
    ++paths_;
  }

  [[nodiscard]] size_t paths() const { return paths_; }

 private:
  TableKey key_;
  const RdTable& table_;
  Buffer& out_;
  const Crossing* crossing_;
  Record first_;
  Buffer joined_;
  size_t paths_ = 0;
};

// A client is sent such routes only because it shares their RD.
bool is_stranger(const Filter& filter, const Source::Kind& kind) {
  return filter.is_client && filter.passes(kind) && !filter.names_a_target_of(kind);
}

bool may_concern(const Filter& filter, const Source& source) {
  return source.best_routes != 0 || (source.routes != 0 && is_stranger(filter, source.kind));
}

// A client whose route hides a stranger's leaves the RD once it has seen one. It is withdrawn at once, as no
// later change of an alternate is passed on.
void show_hidden_route(TableKey key, const RdTable& table, Record alternate, Ipv4Address client,
                       Buffer& out) {
  Buffer hidden;
  routing::for_each_packed(key.family, alternate.prefixes, [&](const Prefix& prefix) {
    if (hidden.empty() && table.source(table.records_of(prefix).front().source).kind.peer == client)
      hidden = routing::packed({&prefix, 1});
  });
  if (hidden.empty()) return;
  alternate.prefixes = hidden;
  UpdatePacker packer(key, table, out);
  packer.add(alternate);
  packer.finish();
  withdraw(key, hidden, out);
}

}  // namespace

// Routes go from a client to all other peers, and from any other peer to clients (RFC 4456, 6).
bool Filter::passes(const Source::Kind& kind) const {
  if (kind.peer == peer || (!kind.from_client && !is_client) || targets.empty()) return false;
  if (is_client ? kind.only_outside : kind.only_inside && !heeds_ages) return false;
  if ((only_external && !kind.external) || (kind.long_lived_stale && !takes_long_lived_stale)) return false;
  return targets.front() == kEveryTarget || names_a_target_of(kind);
}

bool Filter::names_a_target_of(const Source::Kind& kind) const {
  return std::ranges::any_of(kind.targets,
                             [&](Target target) { return std::ranges::binary_search(targets, target); });
}

void Filter::add(Target target) {
  if (!std::ranges::binary_search(targets, target))
    targets.insert(std::ranges::lower_bound(targets, target), target);
}

void Filter::remove(Target target) {
  const auto found = std::ranges::equal_range(targets, target);
  targets.erase(found.begin(), found.end());
}

uint64_t Subscription::memory_bytes() const { return kBytes + withdrawals_.size(); }

void Subscription::recount(const RdTable& table) {
  advertised_ = 0;
  for (const Source& source : table.sources())
    advertised_ += filter_.passes(source.kind) ? source.best_routes : 0;
}

bool Subscription::wake(RecordNumber end_of_log) {
  if (!is_idle()) return false;
  cursor_ = end_of_log;
  return true;
}

void Subscription::set_filter(Filter filter, const RdTable& table) {
  const auto differs = [&](const Source& source) {
    return may_concern(filter, source) && filter.passes(source.kind) != filter_.passes(source.kind);
  };
  if (std::ranges::any_of(table.sources(), differs)) rewind();
  filter_ = std::move(filter);
}

void Subscription::refresh() {
  rewind();
  earlier_->is_exact = false;
}

void Subscription::rewind() {
  if (earlier_) {
    for (const Target target : filter_.targets) earlier_->filter.add(target);
    earlier_->filter.only_external &= filter_.only_external;
    earlier_->filter.heeds_ages |= filter_.heeds_ages;
    earlier_->cursor = std::max(earlier_->cursor, cursor_);
    earlier_->is_exact = false;
  } else {
    // A peer that has been sent nothing is owed no withdrawal.
    earlier_ = {filter_, filter_.targets.empty() ? 0 : cursor_};
  }
  cursor_ = 0;
  sends_repeats_ = true;
}

// If this errs, the peer is sent a withdrawal that it ignores.
bool Subscription::may_hold(const Source::Kind& kind, RecordNumber since) const {
  if (!earlier_) return since < cursor_ && filter_.passes(kind);
  return since < std::max(cursor_, earlier_->cursor) &&
         (filter_.passes(kind) || earlier_->filter.passes(kind));
}

void Subscription::on_changes(const RdTable& table, std::span<const BestChange> changes) {
  absl::InlinedVector<uint8_t, 512> withdrawn;
  for (const BestChange& change : changes) {
    if (change.old_source == change.new_source) continue;
    const Source::Kind& before = table.source(change.old_source).kind;
    if (change.new_source != BestChange::kNone && filter_.passes(table.source(change.new_source).kind)) {
      sends_repeats_ |= change.is_repeated && (change.old_number >= cursor_ || !filter_.passes(before));
    } else if (may_hold(before, change.old_since)) {
      withdrawn.insert(withdrawn.end(), change.prefix.begin(), change.prefix.end());
    }
  }
  if (!withdrawn.empty()) withdrawals_.put(withdrawals_.size(), withdrawn);
}

// For a record that passes the filter.
bool Subscription::is_due(const Record& record, const Source::Kind& kind) const {
  if (record.rank == Record::Rank::repeated && !sends_repeats_) return false;
  return !earlier_ || !earlier_->is_exact || record.number >= earlier_->cursor ||
         !earlier_->filter.passes(kind);
}

// The first and the last that it need read. So a customer that imports only a default route passes over the
// full table that shares its RD.
std::pair<RecordNumber, RecordNumber> Subscription::records_of_concern(const RdTable& table) const {
  RecordNumber first = table.end();
  RecordNumber last = 0;
  for (const Source& source : table.sources()) {
    if (!may_concern(filter_, source) || source.last_record < cursor_) continue;
    if (!filter_.passes(source.kind) && !(earlier_ && earlier_->filter.passes(source.kind))) continue;
    first = std::min(first, std::max(cursor_, source.first_record));
    last = std::max(last, source.last_record);
  }
  return {first, last};
}

Sent Subscription::send(TableKey key, const RdTable& table, size_t most_prefixes, size_t most_bytes,
                        Buffer& out, const Crossing& crossing) {
  if (owes_withdrawals()) return send_withdrawals(key, most_prefixes, out);
  const size_t bytes_before = out.size();
  UpdatePacker packer(key, table, out, crossing.exists() ? &crossing : nullptr);
  size_t prefixes = 0;
  size_t records = 0;
  const auto range = records_of_concern(table);
  const bool has_ended = table.visit(range.first, [&](const Record& record) {
    cursor_ = record.number;
    if (cursor_ > range.second) return false;
    if (prefixes >= most_prefixes || out.size() >= most_bytes || ++records > kMostRecordsInATurn)
      return false;
    const Source::Kind& kind = table.source(record.source).kind;
    if (record.rank == Record::Rank::alternate) {
      if (!is_stranger(filter_, kind)) return true;
      records += count_packed(record.prefixes);
      show_hidden_route(key, table, record, filter_.peer, out);
      return true;
    }
    const bool passes = filter_.passes(kind);
    if (passes ? !is_due(record, kind) : !may_hold(kind, record.since)) return true;
    prefixes += count_packed(record.prefixes);
    if (passes) {
      packer.add(record);
    } else {
      withdraw(key, record.prefixes, out);
    }
    return true;
  });
  packer.finish();
  if (has_ended || cursor_ > range.second) {
    cursor_ = kIdle;
    earlier_.reset();
    sends_repeats_ = false;
  }
  return {prefixes, kStepCost + kReadRecordCost * (records + table.sources().size()) +
                        (crossing.exists() ? kCrossingPathCost : kSentPathCost) * packer.paths() +
                        kSentByteCost * (out.size() - bytes_before)};
}

Sent Subscription::send_withdrawals(TableKey key, size_t most_prefixes, Buffer& out) {
  const size_t bytes_before = out.size();
  Reader in(withdrawals_.bytes());
  size_t prefixes = 0;
  for (; !in.empty() && prefixes < most_prefixes; ++prefixes) take_packed(in);
  const size_t taken = withdrawals_.size() - in.remaining();
  withdraw(key, withdrawals_.bytes().first(taken), out);
  withdrawals_.drop(taken);
  return {prefixes, kStepCost + kSentByteCost * (out.size() - bytes_before)};
}

}  // namespace perch::border
