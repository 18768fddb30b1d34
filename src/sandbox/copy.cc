#include "sandbox/copy.h"

#include "base/prefetch.h"
#include "routing/copy.h"
#include "sandbox/seal.h"
#include "sandbox/snapshot.h"

// A chunk is the format version and the size of a chunk of the table, four bytes each, and then that chunk.
// Once the table has ended, a list of the snapshot's attachments follows. The chunk with the last of those
// goes on with the config and the snapshot. If slices follow, it ends with `true`, and each of them is sent
// likewise: its attachments, itself, and `true` unless it is the last. Each chunk is sealed.

namespace perch::sandbox {
namespace {

constexpr size_t kHeaderBytes = 8;
constexpr size_t kAttachedBytesInAChunk = 128 << 10;  // they are only copied, so a chunk takes more
constexpr size_t kFramingBytes = 8;                   // at most, around each part of a chunk
constexpr Cost kSlicedByteCost = 30;

using Bulk = border::Border::Bulk;

// A border's pages are about a kilobyte each, and lie all over the heap.
void prefetch_ahead(const Attachments& left) {
  constexpr size_t kAhead = 4;
  constexpr size_t kMostBytes = 1024;
  if (left.size() <= kAhead) return;
  const Bytes bytes = left[kAhead].bytes();
  for (size_t at = 0; at < std::min(bytes.size(), kMostBytes); at += 64) prefetch_line(&bytes[at]);
}

}  // namespace

struct CopySender::State {
  explicit State(Sandbox::State& from) : source(from), table(std::in_place, from.control.table()) {}

  void take_snapshot(Time now) {
    table.reset();
    config = source.control.config();
    border::Border* border = source.control.border();
    if (border != nullptr) bulk = border->exchange_bulk({});
    snapshot = Snapshot::of(now, source);
    if (border != nullptr) border->exchange_bulk(*bulk);
  }

  void take_slice(size_t size) {
    Bulk slice;
    if (bulk->take_slice(size * kSlicedByteCost, slice)) bulk.reset();
    TaggedSaver out(snapshot->state, TaggedSaver::Fields::critical);
    out.collect_attachments(snapshot->attachments);
    out(slice);
  }

  // True if that ends the copy.
  bool send_snapshot(Buffer& chunk) {
    Attachments& left = snapshot->attachments;
    size_t count = 0;
    size_t bytes = 0;
    while (count < left.size() && bytes < kAttachedBytesInAChunk) bytes += left[count++].bytes().size();
    const size_t state_bytes = count == left.size() ? snapshot->state.size() : 0;
    chunk.reserve(chunk.size() + bytes + state_bytes + kFramingBytes * (count + 4));
    Saver out(chunk);
    out(count);
    for (; count > 0; --count, left.pop_front()) {
      prefetch_ahead(left);
      out(left.front().bytes());
    }
    if (!left.empty()) return false;
    if (config) out(save_config(*std::exchange(config, nullptr)));
    out(std::exchange(snapshot->state, {}));
    if (bulk) out(true);
    return !bulk;
  }

  Sandbox::State& source;
  std::optional<routing::TableSender> table;     // until the snapshot
  std::optional<Snapshot> snapshot;              // or a later slice; what is not yet sent of it
  std::shared_ptr<const config::Packed> config;  // as of the snapshot, until that is sent
  std::optional<Bulk> bulk;                      // what is left of a border's
};

CopySender::CopySender(Sandbox& source) : state_(std::make_unique<State>(*source.state_)) {}

CopySender::~CopySender() = default;

CopySender::Chunk CopySender::next(Time now, size_t size, Format format) {
  State& state = *state_;
  PERCH_CHECK(state.source.journal.empty());
  Chunk chunk{Buffer(kHeaderBytes)};
  if (state.table) {
    const bool ended = state.table->next(size, chunk.bytes);
    if (ended) state.take_snapshot(now);
  } else if (state.bulk && state.snapshot->state.empty()) {
    state.take_slice(size);
  }
  const auto table_bytes = static_cast<uint32_t>(chunk.bytes.size() - kHeaderBytes);
  if (state.snapshot) chunk.last = state.send_snapshot(chunk.bytes);
  Writer header(chunk.bytes);
  header.u32(raw(format));
  header.u32(table_bytes);
  seal(chunk.bytes);
  return chunk;
}

bool CopySender::is_outpaced() const { return state_->table && state_->table->is_outpaced(); }

bool CopySender::is_spoiled() const { return state_->table && state_->table->is_spoiled(); }

bool CopySender::has_snapshot() const { return state_->snapshot.has_value(); }

bool CopySender::dismantle() {
  state_->table.reset();
  return !state_->bulk || state_->bulk->dismantle();
}

struct CopyReceiver::State {
  Result<> add_snapshot(Time now, Bytes saved_config, Bytes snapshot, Formats spoken) {
    const auto config = load_config(saved_config, spoken);
    if (!config) return config.error();
    copy = std::make_unique<Sandbox::State>(*config, *std::exchange(table, std::nullopt), 0);
    return Snapshot::restore(now, snapshot, attachments, *copy);
  }

  Result<> add_slice(Bytes saved, bool is_last) {
    TaggedLoader in(saved, &attachments);
    auto slice = in.get<Bulk>();
    if (!in.finish()) return fail("a slice of the border is refused: {}", to_string(in.refusal()));
    border::Border* border = copy->control.border();
    if (border == nullptr || !border->add_slice(std::move(slice), is_last))
      return fail("a slice of the border does not fit the others");
    return Ok{};
  }

  routing::TableReceiver receiver;
  std::optional<routing::Table> table;   // once it has ended
  std::unique_ptr<Sandbox::State> copy;  // from the snapshot on, with that table
  Attachments attachments;
};

CopyReceiver::CopyReceiver() : state_(std::make_unique<State>()) {}

CopyReceiver::~CopyReceiver() = default;

Result<std::unique_ptr<Sandbox>> CopyReceiver::add(Time now, Bytes chunk, Formats spoken) {
  const auto content = unseal(chunk);
  if (!content) return fail("a chunk of the copy is damaged");
  Reader header(*content);
  const uint32_t format = header.u32();
  const Bytes table_chunk = header.take(header.u32());
  if (!header.ok()) return fail("a chunk of the copy is cut short");
  if (!spoken.has(format)) return fail("the copy has format {}, and we speak {}", format, to_string(spoken));
  if (!state_->table && !state_->copy) {
    auto table = state_->receiver.add(table_chunk);
    if (!table) return table.error();
    if (!*table) return std::unique_ptr<Sandbox>();
    state_->table = *std::move(table);
  }

  Loader in(header.rest());
  for (const Bytes bytes : in.get<std::vector<Bytes>>())
    state_->attachments.push_back({std::make_shared<Buffer>(copy_of(bytes))});
  if (!in.ok()) return fail("the copy's buffers are malformed");
  if (in.empty()) return std::unique_ptr<Sandbox>();
  const Bytes saved_config = state_->copy ? Bytes() : in.get<Bytes>();
  const auto snapshot = in.get<Bytes>();
  const bool is_last = in.empty() || !in.get<bool>();
  if (!in.ok() || !in.empty()) return fail("the copy's snapshot is malformed");
  const Result<> added = state_->copy ? state_->add_slice(snapshot, is_last)
                                      : state_->add_snapshot(now, saved_config, snapshot, spoken);
  state_->attachments.clear();
  if (!added) return added.error();
  return std::unique_ptr<Sandbox>(is_last ? new Sandbox(std::move(state_->copy)) : nullptr);
}

bool CopyReceiver::dismantle() {
  if (state_->copy) return state_->copy->control.dismantle();
  return state_->table ? state_->table->dismantle() : state_->receiver.dismantle();
}

}  // namespace perch::sandbox
