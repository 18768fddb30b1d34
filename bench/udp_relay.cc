// The least that a process can do with a datagram: recvmmsg, then sendmmsg of the same buffers. Prints what
// one core relays in a CPU second, as the yardstick for an I/O node.
//
// The relay is given every advantage. Its queue is never empty and never overflows, and the sink never
// blocks, so the relay wakes nobody. Whether a sink that spins or one that naps suits it best depends on the
// machine and the size.
//
// usage: udp_relay SECONDS SINK_NAP_US SIZE...      the sizes are sent in turn

#include <atomic>
#include <thread>
#include <vector>

#include <fmt/format.h>
#include <netinet/udp.h>
#include <sched.h>

#include "base/check.h"
#include "runtime/system.h"
#include "runtime/udp_socket.h"

namespace perch {
namespace {

using runtime::UdpSocket;

constexpr size_t kBatch = UdpSocket::kBatch;
constexpr uint64_t kWindow = 2 * kBatch;  // for each source
constexpr size_t kSources = 3;
constexpr size_t kSlotBytes = 9216 + 64;

std::unique_ptr<UdpSocket> open_socket() {
  auto socket = UdpSocket::open({Ipv4Address{0x7f000001}, 0});
  PERCH_CHECK(socket);
  return *std::move(socket);
}

void keep_to_this_core() {
  cpu_set_t cores{};
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

void feed(const std::stop_token& stop, const UdpSocket& relay, const std::vector<size_t>& sizes,
          const std::atomic<uint64_t>& relayed) {
  const auto socket = open_socket();
  const Buffer bytes(kSlotBytes, 1);
  std::vector<Datagram> batch(kBatch, {relay.local()});
  for (uint64_t sent = 0; !stop.stop_requested();) {
    if (sent >= relayed / kSources + kWindow) continue;
    for (Datagram& datagram : batch) datagram.bytes = Bytes(bytes).first(sizes[sent++ % sizes.size()]);
    socket->send(batch);
  }
}

void relay(int socket, Endpoint to, Duration span, std::atomic<uint64_t>& relayed) {
  Buffer slots(kBatch * kSlotBytes);
  sockaddr_in sink = runtime::to_sockaddr(to);
  std::array<iovec, kBatch> whole{}, filled{};
  std::array<mmsghdr, kBatch> in{}, out{};
  for (size_t i = 0; i < kBatch; ++i) {
    whole[i] = filled[i] = {&slots[i * kSlotBytes], kSlotBytes};
    in[i].msg_hdr = {.msg_iov = &whole[i], .msg_iovlen = 1};
    out[i].msg_hdr = {.msg_name = &sink, .msg_namelen = sizeof sink, .msg_iov = &filled[i], .msg_iovlen = 1};
  }

  uint64_t bytes = 0;
  uint64_t rounds = 0;
  const Duration cpu_before = runtime::thread_cpu_time();
  for (const Time end = runtime::monotonic_now() + span; runtime::monotonic_now() < end; ++rounds) {
    const int count = std::max(0, recvmmsg(socket, in.data(), kBatch, 0, nullptr));
    for (int i = 0; i < count; ++i) bytes += filled[i].iov_len = in[i].msg_len;
    relayed += std::max(0, sendmmsg(socket, out.data(), count, 0));
  }
  const double cpu_s = to_seconds(runtime::thread_cpu_time() - cpu_before);
  fmt::print("{{\"datagrams_per_cpu_s\": {:.0f}, \"bytes_per_cpu_s\": {:.0f}, \"batches_filled\": {:.3f}}}\n",
             relayed / cpu_s, bytes / cpu_s, static_cast<double>(relayed) / rounds / kBatch);
}

void run(Duration span, Duration nap, const std::vector<size_t>& sizes) {
  const auto middle = open_socket();
  const auto sink = open_socket();
  const int off = 0;
  setsockopt(middle->fd(), SOL_UDP, UDP_GRO, &off, sizeof off);
  std::atomic<uint64_t> relayed = 0;
  std::vector<std::jthread> others;
  others.emplace_back([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      sink->receive();
      if (sink->drained()) std::this_thread::sleep_for(nap);
    }
  });
  for (size_t i = 0; i < kSources; ++i)
    others.emplace_back(feed, std::cref(*middle), std::cref(sizes), std::cref(relayed));
  keep_to_this_core();
  relay(middle->fd(), sink->local(), span, relayed);
}

}  // namespace
}  // namespace perch

int main(int argc, char** argv) {
  std::vector<size_t> sizes;
  for (int i = 3; i < argc; ++i) sizes.push_back(std::min<size_t>(std::atoi(argv[i]), perch::kSlotBytes));
  if (sizes.empty()) return fmt::print(stderr, "usage: udp_relay SECONDS SINK_NAP_US SIZE...\n"), 2;
  perch::run(perch::from_seconds(std::atof(argv[1])), std::chrono::microseconds(std::atoi(argv[2])), sizes);
}
