#include "sandbox/checkpoint.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "routing/copy.h"
#include "sandbox/seal.h"
#include "sandbox/snapshot.h"

namespace perch::sandbox {
namespace {

struct Content {
  Format format{};
  std::optional<uint64_t> seed;  // of the hashes; only in a writer's first checkpoint
  Bytes config;                  // empty if it has not changed
  Bytes table;
  Bytes snapshot;
  Bytes hashes;  // eight bytes for each attachment of the snapshot
  std::vector<Bytes> new_attachments;
};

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
        seed(mix(static_cast<uint64_t>(now.time_since_epoch().count()))),
        attachments(Snapshot::of(now, from).attachments) {}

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

  [[nodiscard]] uint64_t cached_hash(Bytes bytes) const {
    const auto found = hashes.find(bytes.data());
    return found != hashes.end() ? found->second : hash_of(bytes, seed);
  }

  Sandbox::State& source;
  routing::TableSender table;
  uint64_t seed;
  std::shared_ptr<const config::Packed> config;  // the last that was sent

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

  const bool is_first = state.config == nullptr;
  const bool has_new_config = state.config != state.source.control.config();
  state.config = state.source.control.config();
  const Buffer config = has_new_config ? save_config(*state.config) : Buffer();
  const Buffer table = state.table.take_changes();
  Snapshot snapshot = Snapshot::of(now, state.source);
  Buffer hashes;
  std::vector<Bytes> lacking = state.replace_attachments(std::move(snapshot.attachments), hashes);

  Checkpoint checkpoint{save_tagged(Content{.format = format,
                                            .seed = is_first ? std::optional(state.seed) : std::nullopt,
                                            .config = config,
                                            .table = table,
                                            .snapshot = snapshot.state,
                                            .hashes = hashes,
                                            .new_attachments = std::move(lacking)},
                                    TaggedSaver::Fields::critical),
                        snapshot.state.size() + hashes.size()};
  seal(checkpoint.bytes);
  return checkpoint;
}

struct CheckpointReader::State {
  // A new writer counts on the buffers that the copy has, whichever build has filled them.
  void begin(Time now, const Sandbox::State& copy, uint64_t writers_seed) {
    seed = writers_seed;
    attachments.clear();
    for (SharedBytes& each : Snapshot::of(now, copy).attachments) {
      const uint64_t hash = hash_of(each.bytes(), seed);
      attachments.emplace(hash, each.offset == 0 ? std::move(each) : shared_copy_of(each.bytes()));
    }
  }

  std::optional<Attachments> replace_attachments(const Content& content) {
    for (const Bytes bytes : content.new_attachments)
      attachments.emplace(hash_of(bytes, seed), shared_copy_of(bytes));
    Attachments listed;
    absl::flat_hash_map<uint64_t, SharedBytes> kept(attachments.size());
    for (Reader hashes(content.hashes); !hashes.empty();) {
      const auto found = attachments.find(hashes.u64());
      if (found == attachments.end()) return std::nullopt;
      listed.push_back(found->second);
      kept.insert(*found);
    }
    attachments = std::move(kept);
    return listed;
  }

  routing::TableUpdater table;
  uint64_t seed = 0;
  absl::flat_hash_map<uint64_t, SharedBytes> attachments;  // of the last snapshot, by their hashes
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
  if (content->seed) state_->begin(now, *copy.state_, *content->seed);
  const auto attachments = state_->replace_attachments(*content);
  if (!attachments) return fail("a checkpoint names a buffer that the copy lacks");

  former.table().set_fib_log(nullptr);
  if (const auto updated = state_->table.apply(content->table, former.table()); !updated) return updated;
  copy.state_ = std::make_unique<Sandbox::State>(*config, std::move(former.table()), 0);
  return Snapshot::restore(now, content->snapshot, *attachments, *copy.state_);
}

}  // namespace perch::sandbox
