#include "sandbox/checkpoint.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "routing/copy.h"
#include "sandbox/seal.h"
#include "sandbox/snapshot.h"

namespace perch::sandbox {
namespace {

using Bulk = border::Border::Bulk;
using Changes = border::Border::Changes;

// A smaller table of a border is sent anew, which takes no longer than to hash the pages that it had.
constexpr uint64_t kLargeTableBytes = 8 << 10;

struct Content {
  Format format{};
  std::optional<uint64_t> seed;  // of the hashes; only in a writer's first checkpoint
  Bytes config;                  // empty if it has not changed
  Bytes table;
  Bytes snapshot;
  Bytes hashes;  // eight bytes for each attachment of the snapshot
  std::vector<Bytes> new_attachments;

  // Only of a border. The attachments of its changes follow those of the snapshot.
  Bytes changes;
  std::vector<border::TableKey> large_tables;  // that have changed, and whose earlier pages are counted on
  uint64_t base = 0;                           // the fingerprint of what has changed
};

uint64_t fingerprint(const border::Rib& rib) {
  return mix(mix(rib.memory_bytes()) + rib.routes()) + (rib.has_walks() ? 1 : 0);
}

Attachments attachments_of(const auto&... values) {
  Buffer unused;
  Attachments attachments;
  TaggedSaver out(unused);
  out.collect_attachments(attachments);
  out(values...);
  return attachments;
}

Attachments pages_of(const border::Rib& rib, std::span<const border::TableKey> tables) {
  Attachments pages;
  for (const border::TableKey key : tables) {
    if (const border::RdTable* routes = rib.routes_of(key))
      std::ranges::move(attachments_of(*routes), std::back_inserter(pages));
  }
  return pages;
}

// The seed keeps a peer from choosing bytes whose hashes collide.
uint64_t hash_of(Bytes bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

SharedBytes shared_copy_of(Bytes bytes) { return {std::make_shared<Buffer>(copy_of(bytes))}; }

}  // namespace

struct CheckpointWriter::State {
  State(Time now, Sandbox::State& from)
      : source(from),
        table(from.control.table(), routing::TableSender::Start::with_changes),
        seed(mix(static_cast<uint64_t>(now.time_since_epoch().count()))) {
    if (border::Border* border = from.control.border()) {
      base = border->exchange_bulk({});
      border->exchange_bulk(*base);
    } else {
      attachments = Snapshot::of(now, from).attachments;
    }
  }

  // Of all but the border's bulk, whose changes since `before` go into `saved`.
  Snapshot snapshot_with_changes(Time now, Bulk& before, Content& content, Buffer& saved) {
    border::Border& border = *source.control.border();
    Bulk present = border.exchange_bulk({});
    Snapshot snapshot = Snapshot::of(now, source);
    border.exchange_bulk(present);

    const Changes changes = Changes::between(before, present);
    TaggedSaver out(saved, TaggedSaver::Fields::critical);
    out.collect_attachments(snapshot.attachments);
    out(changes.gone, changes.changed);
    content.changes = saved;
    content.base = fingerprint(before.rib);
    changes.changed.rib.visit_tables({}, [&](border::TableKey key, const border::RdTable& routes) {
      if (routes.memory_bytes() > kLargeTableBytes) content.large_tables.push_back(key);
      return true;
    });
    std::ranges::move(pages_of(before.rib, content.large_tables), std::back_inserter(attachments));
    before = std::move(present);
    return snapshot;
  }

  // Lists the hashes of `next`, and returns those of its buffers that the reader lacks. Only buffers that
  // have changed are hashed.
  std::vector<Bytes> replace_attachments(Attachments next, Buffer& listed) {
    absl::flat_hash_set<uint64_t> at_reader(attachments.size());
    for (const SharedBytes& each : attachments) at_reader.insert(cached_hash(each.bytes()));
    std::vector<Bytes> lacking;
    absl::flat_hash_map<const uint8_t*, uint64_t> next_hashes(next.size());
    for (const SharedBytes& each : next) {
      const uint64_t hash = next_hashes[each.bytes().data()] = cached_hash(each.bytes());
      Appender(listed).u64(hash);
      if (at_reader.insert(hash).second) lacking.push_back(each.bytes());
    }
    attachments = std::move(next);
    hashes = std::move(next_hashes);
    return lacking;
  }

  uint64_t cached_hash(Bytes bytes) {
    const auto [place, is_new] = hashes.try_emplace(bytes.data());
    if (is_new) place->second = hash_of(bytes, seed);
    return place->second;
  }

  Sandbox::State& source;
  routing::TableSender table;
  uint64_t seed;
  std::shared_ptr<const config::Packed> config;  // the last that was sent
  std::optional<Bulk> base;                      // of a border, as of the last checkpoint

  // Of the last snapshot. The sandbox copies a buffer that is held here before it changes it, so a buffer's
  // address stands for its content.
  Attachments attachments;
  absl::flat_hash_map<const uint8_t*, uint64_t> hashes;
};

CheckpointWriter::CheckpointWriter(Time now, Sandbox& source)
    : state_(std::make_unique<State>(now, *source.state_)) {}

CheckpointWriter::~CheckpointWriter() = default;

std::optional<CheckpointWriter::Checkpoint> CheckpointWriter::next(Time now, Format format) {
  State& state = *state_;
  PERCH_CHECK(state.source.journal.empty());
  if (state.table.is_spoiled()) return std::nullopt;

  Content content{.format = format};
  if (state.config == nullptr) content.seed = state.seed;
  const bool has_new_config = state.config != state.source.control.config();
  state.config = state.source.control.config();
  const Buffer config = has_new_config ? save_config(*state.config) : Buffer();
  const Buffer table = state.table.take_changes();
  Buffer changes;
  Snapshot snapshot = state.base ? state.snapshot_with_changes(now, *state.base, content, changes)
                                 : Snapshot::of(now, state.source);
  Buffer hashes;
  content.new_attachments = state.replace_attachments(std::move(snapshot.attachments), hashes);
  content.config = config;
  content.table = table;
  content.snapshot = snapshot.state;
  content.hashes = hashes;

  Checkpoint checkpoint{save_tagged(content, TaggedSaver::Fields::critical),
                        snapshot.state.size() + changes.size() + hashes.size()};
  seal(checkpoint.bytes);
  return checkpoint;
}

struct CheckpointReader::State {
  // A new writer counts on the buffers that the copy has, whichever build has filled them.
  void begin(Time now, const Sandbox::State& copy, uint64_t writers_seed, bool sends_changes) {
    seed = writers_seed;
    attachments.clear();
    addresses.clear();
    if (!sends_changes) offer(Snapshot::of(now, copy).attachments);
  }

  void offer(const Attachments& own) {
    for (const SharedBytes& each : own) {
      if (addresses.contains(each.bytes().data())) continue;
      attachments.emplace(hash_of(each.bytes(), seed),
                          each.offset == 0 ? each : shared_copy_of(each.bytes()));
    }
  }

  std::optional<Attachments> replace_attachments(const Content& content) {
    for (const Bytes bytes : content.new_attachments)
      attachments.emplace(hash_of(bytes, seed), shared_copy_of(bytes));
    Attachments listed;
    absl::flat_hash_map<uint64_t, SharedBytes> kept(attachments.size());
    addresses.clear();
    for (Reader hashes(content.hashes); !hashes.empty();) {
      const auto found = attachments.find(hashes.u64());
      if (found == attachments.end()) return std::nullopt;
      listed.push_back(found->second);
      kept.insert(*found);
      if (!content.changes.empty()) addresses.insert(found->second.bytes().data());
    }
    attachments = std::move(kept);
    return listed;
  }

  routing::TableUpdater table;
  uint64_t seed = 0;
  absl::flat_hash_map<uint64_t, SharedBytes> attachments;  // of the last snapshot, by their hashes
  absl::flat_hash_set<const uint8_t*> addresses;           // of those, which need not be hashed again
};

CheckpointReader::CheckpointReader() : state_(std::make_unique<State>()) {}

CheckpointReader::~CheckpointReader() = default;

// The table is changed in place. All else is built anew around it, exactly as at the end of a copy, so no
// class has to know how to be loaded twice.
Result<> CheckpointReader::apply(Time now, Bytes checkpoint, Sandbox& copy, Formats spoken) {
  const auto unsealed = unseal(checkpoint);
  const auto content = unsealed ? load_tagged<Content>(*unsealed) : std::nullopt;
  if (!content) return fail("a checkpoint is damaged");
  if (!spoken.has(content->format))
    return fail("a checkpoint has format {}, and we speak {}", raw(content->format), to_string(spoken));

  ControlPlane& former = copy.state_->control;
  const auto config = content->config.empty() ? former.config() : load_config(content->config, spoken);
  if (!config) return config.error();
  const bool has_changes = !content->changes.empty();
  if (has_changes != (former.border() != nullptr) ||
      (has_changes && fingerprint(former.border()->rib()) != content->base))
    return fail("a checkpoint does not lead on from the copy's border");
  if (content->seed) state_->begin(now, *copy.state_, *content->seed, has_changes);
  if (has_changes) state_->offer(pages_of(former.border()->rib(), content->large_tables));
  auto attachments = state_->replace_attachments(*content);
  if (!attachments) return fail("a checkpoint names a buffer that the copy lacks");

  former.table().set_fib_log(nullptr);
  if (const auto updated = state_->table.apply(content->table, former.table()); !updated) return updated;
  const auto before =
      std::exchange(copy.state_, std::make_unique<Sandbox::State>(*config, std::move(former.table()), 0));
  Result<> restored = Snapshot::restore(now, content->snapshot, *attachments, *copy.state_);
  if (!restored || !has_changes) return restored;

  TaggedLoader in(content->changes, &*attachments);
  Changes changes;
  in(changes.gone, changes.changed);
  if (!in.finish()) return fail("the border's changes are refused: {}", to_string(in.refusal()));
  border::Border* border = copy.state_->control.border();
  if (border == nullptr || !border->add_changes(*before->control.border(), std::move(changes)))
    return fail("the border's changes do not fit the copy");
  return Ok{};
}

}  // namespace perch::sandbox
