#pragma once

// What one peer has been sent of one table, and is still owed.
//
// No Adj-RIB-Out is stored. The peer holds the best routes before its cursor in the table's log that pass its
// filter, and perhaps earlier paths for prefixes behind the cursor. When such a route goes, its prefix is
// queued here. Those withdrawals leave before any more of the log, which may have the prefix again.

#include "base/cost.h"
#include "border/crossing.h"
#include "border/rd_table.h"
#include "tcp/byte_queue.h"

namespace perch::border {

struct TableKey {
  config::RouteDistinguisher rd{};
  Family family{};

  auto operator<=>(const TableKey&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const TableKey& key) {
    return H::combine(std::move(h), key.rd, key.family);
  }
};

// Which of a table's routes a peer is sent.
struct Filter {
  Ipv4Address peer;
  bool is_client = false;
  bool takes_long_lived_stale = false;
  bool only_external = false;
  Targets targets;
  bool heeds_ages = false;

  [[nodiscard]] bool passes(const Source::Kind& kind) const;
  [[nodiscard]] bool names_a_target_of(const Source::Kind& kind) const;
  void add(Target target);
  void remove(Target target);

  template <class Archive>
  void fields(Archive& archive) {
    archive(peer, is_client, takes_long_lived_stale, only_external, targets);
    archive.advisory(heeds_ages);
  }
};

struct Sent {
  size_t prefixes = 0;
  Cost cost = 0;
};

class Subscription {
 public:
  static constexpr uint64_t kBytes = 300;  // with its entries in the sets that name it

  Subscription() = default;
  // The filter must pass none of the routes that the table has now.
  explicit Subscription(Filter filter) : filter_(std::move(filter)) {}

  // No route of the table has had the target yet.
  void add_new_target(Target target) { filter_.add(target); }
  // The table has no routes.
  void remove_target(Target target) { filter_.remove(target); }
  // An idle subscription has no cursor, so changes that do not concern it need not visit it. Call this before
  // any of the next three, with the end of the log before the changes. Returns whether it was idle.
  bool wake(RecordNumber end_of_log);
  // The log is read again, if that changes what the peer should hold.
  void set_filter(Filter filter, const RdTable& table);
  void refresh();
  void on_changes(const RdTable& table, std::span<const BestChange> changes);

  // Appends UPDATEs for about so many prefixes, or until `out` has about so many bytes.
  Sent send(TableKey key, const RdTable& table, size_t most_prefixes, size_t most_bytes, Buffer& out,
            const Crossing& crossing = {});

  // The routes that passed the filter at the last recount().
  [[nodiscard]] uint32_t advertised() const { return advertised_; }
  void recount(const RdTable& table);

  [[nodiscard]] bool is_idle() const { return cursor_ == kIdle; }
  // The peer may hold routes that its filter no longer passes.
  [[nodiscard]] bool holds_unwanted_routes() const { return earlier_ && earlier_->cursor != 0; }
  [[nodiscard]] bool owes_withdrawals() const { return withdrawals_.size() != 0; }
  [[nodiscard]] size_t withdrawal_bytes() const { return withdrawals_.size(); }
  [[nodiscard]] const Filter& filter() const { return filter_; }
  [[nodiscard]] uint64_t memory_bytes() const;  // equal in every copy
  [[nodiscard]] static Cost copy_cost() { return kMicrosecond; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(filter_, earlier_, withdrawals_, cursor_, sends_repeats_);
    archive.advisory(advertised_);
  }

 private:
  static constexpr RecordNumber kIdle = UINT64_MAX;

  // From before the cursor was put back, until it has reached the end again.
  struct EarlierPass {
    Filter filter;
    RecordNumber cursor = 0;
    bool is_exact = true;  // the peer holds all that passed, so it need not be sent again
  };

  void rewind();
  [[nodiscard]] std::pair<RecordNumber, RecordNumber> records_of_concern(const RdTable& table) const;
  [[nodiscard]] bool may_hold(const Source::Kind& kind, RecordNumber since) const;
  [[nodiscard]] bool is_due(const Record& record, const Source::Kind& kind) const;
  Sent send_withdrawals(TableKey key, size_t most_prefixes, Buffer& out);

  Filter filter_;
  std::optional<EarlierPass> earlier_;
  tcp::ByteQueue withdrawals_;  // packed prefixes
  RecordNumber cursor_ = kIdle;
  uint32_t advertised_ = 0;
  bool sends_repeats_ = false;  // some record ahead repeats a route that the peer has not been sent
};

}  // namespace perch::border
