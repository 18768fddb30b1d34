#include "sandbox/copy.h"

#include "routing/copy.h"
#include "sandbox/seal.h"
#include "sandbox/state.h"

// A chunk is the format version and the size of a chunk of the table, four bytes each, and then that chunk.
// The last goes on with the config, the clock, the meters and the rest of the control plane. Each is sealed.

namespace perch::sandbox {
namespace {

constexpr size_t kHeaderBytes = 8;

}  // namespace

struct CopySender::State {
  explicit State(Sandbox::State& from) : source(from), table(from.control.table()) {}

  Sandbox::State& source;
  routing::TableSender table;
};

CopySender::CopySender(Sandbox& source) : state_(std::make_unique<State>(*source.state_)) {}

CopySender::~CopySender() = default;

CopySender::Chunk CopySender::next(Time now, size_t size, Format format) {
  const Sandbox::State& source = state_->source;
  PERCH_CHECK(source.journal.empty());
  Chunk chunk{Buffer(kHeaderBytes)};
  chunk.last = state_->table.next(size, chunk.bytes);
  format = std::max(format, state_->table.format());
  const auto table_bytes = static_cast<uint32_t>(chunk.bytes.size() - kHeaderBytes);
  if (chunk.last) {
    format = save_whole(chunk.bytes, format, [&](Saver& out) {
      out(input::Configure{source.control.config()}, source.clock(now), source.forwarder.meters(),
          source.control);
    });
  }
  Writer header(chunk.bytes);
  header.u32(raw(format));
  header.u32(table_bytes);
  seal(chunk.bytes);
  return chunk;
}

bool CopySender::is_outpaced() const { return state_->table.is_outpaced(); }

struct CopyReceiver::State {
  routing::TableReceiver table;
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
  auto table = state_->table.add(table_chunk);
  if (!table) return table.error();
  if (!*table) return std::unique_ptr<Sandbox>();

  Loader in(header.rest(), Format(format));
  const auto config = in.get<input::Configure>().config;
  const auto clock = in.get<Time>();
  auto meters = in.get<forwarding::Meters>();
  if (!in.ok()) return fail("the copy's config is malformed");
  auto copy = std::make_unique<Sandbox::State>(config, std::move(**table), 0);
  in(copy->control);
  in.require(copy->control.progress().time <= clock && clock < kEndOfTime);
  in.require(in.empty() && copy->forwarder.set_meters(std::move(meters)));
  if (!in.ok()) return fail("the copy's sessions are malformed");
  copy->set_clock(now, clock);
  return std::unique_ptr<Sandbox>(new Sandbox(std::move(copy)));
}

bool CopyReceiver::dismantle() { return state_->table.dismantle(); }

}  // namespace perch::sandbox
