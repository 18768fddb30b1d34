#include "sandbox/copy.h"

#include "routing/copy.h"
#include "sandbox/seal.h"
#include "sandbox/snapshot.h"

// A chunk is the format version and the size of a chunk of the table, four bytes each, and then that chunk.
// Once the table has ended, a list of the snapshot's attachments follows. The last chunk goes on with the
// config and the snapshot. Each is sealed.

namespace perch::sandbox {
namespace {

constexpr size_t kHeaderBytes = 8;
constexpr size_t kAttachedBytesInAChunk = 128 << 10;  // they are only copied, so a chunk takes more

}  // namespace

struct CopySender::State {
  explicit State(Sandbox::State& from) : source(from), table(std::in_place, from.control.table()) {}

  void take_snapshot(Time now) {
    table.reset();
    config = source.control.config();
    snapshot = Snapshot::of(now, source);
  }

  // True if that was all of it.
  bool send_snapshot(Buffer& chunk) {
    Attachments& left = snapshot->attachments;
    size_t count = 0;
    for (size_t bytes = 0; count < left.size() && bytes < kAttachedBytesInAChunk;)
      bytes += left[count++].bytes().size();
    Saver out(chunk);
    out(count);
    for (; count > 0; --count, left.pop_front()) out(left.front().bytes());
    if (left.empty()) out(save_config(*config), snapshot->state);
    return left.empty();
  }

  Sandbox::State& source;
  std::optional<routing::TableSender> table;     // until the snapshot
  std::optional<Snapshot> snapshot;              // with the attachments that are not yet sent
  std::shared_ptr<const config::Packed> config;  // as of the snapshot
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

struct CopyReceiver::State {
  routing::TableReceiver receiver;
  std::optional<routing::Table> table;  // once it has ended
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
  if (!state_->table) {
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
  const auto config = load_config(in.get<Bytes>(), spoken);
  if (!config) return config.error();
  const auto snapshot = in.get<Bytes>();
  if (!in.ok() || !in.empty()) return fail("the copy's snapshot is malformed");
  auto copy = std::make_unique<Sandbox::State>(*config, *std::exchange(state_->table, std::nullopt), 0);
  const auto restored = Snapshot::restore(now, snapshot, std::exchange(state_->attachments, {}), *copy);
  if (!restored) return restored.error();
  return std::unique_ptr<Sandbox>(new Sandbox(std::move(copy)));
}

bool CopyReceiver::dismantle() {
  return state_->table ? state_->table->dismantle() : state_->receiver.dismantle();
}

}  // namespace perch::sandbox
