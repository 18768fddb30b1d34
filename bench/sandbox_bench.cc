// What one sandbox costs: idle memory, journal size, replay time, copy time and time to forward a packet.

#include <ctime>

#include <malloc.h>

#include "base/archive.h"
#include "net/vpn.h"
#include "sandbox/checkpoint.h"

namespace perch::test {
namespace {

constexpr VpnShape kLarge{
    .routes = 10'000, .other_routes = 10'000, .west_branches = 19, .every_feature = false};

size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

double cpu_seconds(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

std::vector<Buffer> chunks_of(sandbox::Sandbox& source, Time now) {
  std::vector<Buffer> chunks;
  const auto sender = source.start_copy();
  for (bool last = false; !last;) {
    auto chunk = sender->next(now, 64 << 10);
    last = chunk.last;
    chunks.push_back(std::move(chunk.bytes));
  }
  return chunks;
}

std::unique_ptr<sandbox::Sandbox> copy_from(const std::vector<Buffer>& chunks, Time now) {
  sandbox::CopyReceiver receiver;
  std::unique_ptr<sandbox::Sandbox> copy;
  for (const Buffer& chunk : chunks) copy = *receiver.add(now, chunk);
  return copy;
}

size_t total_size(const std::vector<Buffer>& buffers) {
  size_t total = 0;
  for (const Buffer& buffer : buffers) total += buffer.size();
  return total;
}

// Of many copies that have each followed their owner for a minute, so that the allocator's caches do not
// count.
void measure_idle() {
  Vpn vpn({.routes = 10, .west_branches = 30, .every_feature = false});
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged(); }));
  vpn.run_for(10s);
  const std::vector<Buffer> chunks = chunks_of(vpn.west.owner(), vpn.now);
  std::vector<Buffer> batches;
  vpn.west.divert_journal = [&](Buffer batch) { batches.push_back(std::move(batch)); };
  vpn.run_for(60s);
  std::array<std::unique_ptr<sandbox::Sandbox>, 100> copies;
  const size_t before = heap_bytes();
  const double seconds = cpu_seconds([&] {
    for (auto& copy : copies) {
      copy = copy_from(chunks, vpn.now);
      for (const Buffer& batch : batches) PERCH_CHECK(copy->replay(vpn.now, batch));
    }
  });
  const sandbox::Summary summary = copies[0]->summary();
  fmt::print(
      "idle, {} sessions, {} routes: {:.1f} kB of heap; copy {} bytes; journal {} bytes/s, replayed in "
      "{:.0f} us/s\n",
      summary.established, summary.routes, static_cast<double>(heap_bytes() - before) / 1e3 / copies.size(),
      total_size(chunks), total_size(batches) / 60, seconds * 1e6 / 60 / copies.size());
}

// What a shadow of another build costs, with a checkpoint every `gap` until `done`.
void measure_checkpoints(std::string_view title, Vpn& vpn, Duration gap, const std::function<bool()>& done) {
  const auto copy = copy_from(chunks_of(vpn.west.owner(), vpn.now), vpn.now);
  sandbox::CheckpointWriter writer(vpn.now, vpn.west.owner());
  sandbox::CheckpointReader reader;
  size_t count = 0;
  size_t bytes = 0;
  double write = 0;
  double apply = 0;
  for (; !done(); ++count) {
    vpn.run_for(gap);
    Buffer checkpoint;
    write += cpu_seconds([&] { checkpoint = writer.next(vpn.now).value().bytes; });
    apply += cpu_seconds([&] { PERCH_CHECK(reader.apply(vpn.now, checkpoint, *copy)); });
    bytes += checkpoint.size();
  }
  fmt::print(
      "{}, {} sessions, {} routes: {} checkpoints, each {} bytes, {:.0f} us to write, {:.0f} to apply\n",
      title, copy->summary().established, copy->summary().routes, count, bytes / count,
      write * 1e6 / static_cast<double>(count), apply * 1e6 / static_cast<double>(count));
}

void measure_checkpoints() {
  for (const VpnShape& shape :
       {VpnShape{}, VpnShape{.routes = 10, .west_branches = 30, .every_feature = false}, kLarge}) {
    Vpn vpn(shape);
    vpn.run_round();
    measure_checkpoints("learning", vpn, 2ms, [&] { return vpn.converged(); });
    measure_checkpoints("idle", vpn, 100ms, [&, end = vpn.now + 20s] { return vpn.now >= end; });
  }
}

// The calls in which a host's thread handles a whole config, each in CPU time.
void measure_prefix_list() {
  Vpn vpn({.routes = 10'000, .west_branches = 2, .every_feature = false});
  vpn.west.start_shadow(1 << 20);
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged() && vpn.west.has_shadow(); }));
  config::PrefixList list{"many"};
  for (uint32_t i = 0; i < 10'000; ++i) {
    const Prefix prefix = Vpn::route(1, 2 * i);
    list.prefixes.push_back({prefix, prefix.length, prefix.length});
  }
  const uint64_t routes_before = vpn.branch(2).owner().summary().routes;
  const double configure = cpu_seconds([&] {
    vpn.west.configure(vpn.now, [&](config::Customer& customer) {
      customer.prefix_lists.push_back(list);
      customer.policies.push_back({"listed", {{.match = {.prefix_list = "many"}}}});
      customer.neighbours.front().import_policy = "listed";
    });
  });
  double replay = 0;
  vpn.west.divert_journal = [&](Buffer batch) {
    replay = std::max(replay, cpu_seconds([&] { PERCH_CHECK(vpn.west.shadow().replay(vpn.now, batch)); }));
  };
  double round = 0;
  for (int i = 0; i < 5'000; ++i) round = std::max(round, cpu_seconds([&] { vpn.run_round(); }));
  PERCH_CHECK(vpn.branch(2).owner().summary().routes == routes_before - 5'000);

  const Buffer archived = save(vpn.west.config());
  const double load_it = cpu_seconds([&] { PERCH_CHECK(load<config::Router>(archived).has_value()); });
  const auto sender = vpn.west.owner().start_copy();
  sandbox::CopyReceiver receiver;
  double chunk = 0;
  for (bool last = false; !last;) {
    chunk = std::max(chunk, cpu_seconds([&] {
                       const auto next = sender->next(vpn.now, 16 << 10);
                       last = next.last;
                       PERCH_CHECK(receiver.add(vpn.now, next.bytes));
                     }));
  }
  fmt::print(
      "a list of 10,000 prefixes, {} kB, the longest in ms: decode {:.1f}, configure {:.1f}, replay {:.1f}, "
      "a round of all five routers {:.1f}, a chunk sent and received {:.1f}\n",
      archived.size() / 1000, load_it * 1e3, configure * 1e3, replay * 1e3, round * 1e3, chunk * 1e3);
}

void measure_table_transfer() {
  Vpn vpn(kLarge);
  vpn.west.start_shadow(1 << 20);
  PERCH_CHECK(vpn.run_until([&] { return vpn.west.has_shadow(); }));
  std::vector<Buffer> batches;
  vpn.west.divert_journal = [&](Buffer batch) { batches.push_back(std::move(batch)); };
  size_t received = 0;
  size_t sent = 0;
  vpn.tap = [&](const Sent& frame) {
    if (vpn.west.takes(frame)) received += frame.bytes.size();
    if (frame.ethernet().source == mac(2)) sent += frame.bytes.size();
  };
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged(); }));
  const double replay = cpu_seconds([&] {
    for (const Buffer& batch : batches) PERCH_CHECK(vpn.west.shadow().replay(vpn.now, batch));
  });
  fmt::print("{} routes in, out to 20 peers: received {} bytes, sent {}, journal {}; replay {:.0f} ms\n",
             vpn.west.owner().summary().routes, received, sent, total_size(batches), replay * 1e3);
  std::vector<Buffer> chunks;
  const double send = cpu_seconds([&] { chunks = chunks_of(vpn.west.owner(), vpn.now); });
  const double receive = cpu_seconds([&] { copy_from(chunks, vpn.now); });
  fmt::print("its copy: {} bytes, {:.0f} ms to send, {:.0f} ms to receive and free\n", total_size(chunks),
             send * 1e3, receive * 1e3);
}

// Fills a megabyte over and over, as a host's batches do.
class Ring final : public wire::FrameSink {
 public:
  MutableBytes add_frame(wire::Port /*port*/, size_t size) override {
    used_ = used_ + size > memory_.size() ? size : used_ + size;
    return MutableBytes(memory_).subspan(used_ - size, size);
  }

 private:
  Buffer memory_ = Buffer(1 << 20);
  size_t used_ = 0;
};

// IMIX to random routes, half of it to the backbone and half from it.
std::vector<Sent> traffic(size_t packets) {
  constexpr std::array<size_t, 12> kSizes{64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
  Random random{1};
  std::vector<Sent> frames;
  while (frames.size() < packets) {
    const auto branch = static_cast<uint8_t>(random.chance(0.5) ? 0 : 1 + random.below(kLarge.west_branches));
    const std::string to =
        to_string(Vpn::route(branch, static_cast<uint32_t>(random.below(kLarge.routes))).address);
    const Buffer packet = udp({.from = "10.0.0.1", .to = to, .size = kSizes[random.below(kSizes.size())]});
    frames.push_back(branch == 0 ? frame_of({{Vni{101}}, mac(11), mac(2)}, packet)
                                 : frame_of({{Vni{1}}, mac(1), mac(2)},
                                            labelled("100.64.1.1", "100.64.2.1", 102, packet)));
  }
  return frames;
}

// A host meets frames that the kernel has just copied, so each batch is copied before it is timed.
double seconds_to_forward(sandbox::Sandbox& sandbox, Time now, std::span<const Sent> frames) {
  constexpr size_t kBatchFrames = 500;
  Ring received;
  Ring out;
  std::vector<wire::Frame> batch;
  double seconds = 0;
  for (const Sent& frame : frames) {
    const MutableBytes room = received.add_frame(frame.port, frame.bytes.size());
    std::ranges::copy(frame.bytes, room.begin());
    batch.push_back({frame.port, room});
    if (batch.size() < kBatchFrames) continue;
    seconds += cpu_seconds([&] {
      for (const wire::Frame& each : batch) sandbox.on_frame(now, each, {out, out});
    });
    batch.clear();
  }
  return seconds;
}

void measure_forwarding() {
  constexpr size_t kRounds = 30;
  Vpn vpn(kLarge);
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged(); }));
  const std::vector<Sent> frames = traffic(200'000);
  sandbox::Sandbox& west = vpn.west.owner();
  std::vector<double> nanoseconds;
  for (size_t round = 0; round < kRounds; ++round) {
    nanoseconds.push_back(seconds_to_forward(west, vpn.now, frames) * 1e9 /
                          static_cast<double>(frames.size()));
  }
  PERCH_CHECK(west.summary().packets == kRounds * frames.size());
  std::ranges::sort(nanoseconds);
  fmt::print("forwarding IMIX over {} routes: median {:.0f} ns a packet, best {:.0f}\n",
             west.summary().routes, nanoseconds[kRounds / 2], nanoseconds.front());
}

// To one host that does not answer, so that as many packets wait for it as may.
void measure_unresolved() {
  Vpn vpn(VpnShape{.routes = 5});
  PERCH_CHECK(vpn.run_until([&] { return vpn.converged(); }));
  const Buffer packet = labelled("100.64.1.1", "100.64.2.1", 102, udp({"10.0.0.1", "192.168.1.77"}));
  const std::vector<Sent> flood(200'000, frame_of({{Vni{1}}, mac(1), mac(2)}, packet));
  const double seconds = seconds_to_forward(vpn.west.owner(), vpn.now, flood);
  fmt::print("a flood for an unresolved neighbour: {:.0f} ns a packet, {} dropped\n",
             seconds * 1e9 / static_cast<double>(flood.size()),
             vpn.west.owner().counts().drops[raw(forwarding::Drop::unresolved)]);
}

}  // namespace
}  // namespace perch::test

int main(int argc, char** argv) {
  const auto wanted = [&](std::string_view name) { return argc < 2 || argv[1] == name; };
  if (wanted("idle")) perch::test::measure_idle();
  if (wanted("checkpoints")) perch::test::measure_checkpoints();
  if (wanted("prefix-list")) perch::test::measure_prefix_list();
  if (wanted("table")) perch::test::measure_table_transfer();
  if (wanted("forwarding")) perch::test::measure_forwarding();
  if (wanted("unresolved")) perch::test::measure_unresolved();
}
