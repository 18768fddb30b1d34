// Loads whatever router is behind a veth. A window of IMIX packets circulates on each core's queue, and lost
// ones are replaced.
//
//   gate_load DEVICE [tagged-]skewed|full|uniform|mirrored PREFIX_FILE SEED ROUTERS_NAMESPACE CORE...
//       prints the packets that were right, wrong and put in so far, for each line that it reads
//   gate_load DEVICE
//       is the mirror, until its input ends

#include "load.h"

#include <atomic>
#include <cmath>
#include <fstream>
#include <iostream>

#include <fcntl.h>
#include <net/if.h>
#include <poll.h>

#include "base/random.h"
#include "ebpf/object.h"
#include "runtime/system.h"
#include "runtime/udp_socket.h"

namespace perch::ebpf {
Bytes load_object();
}

namespace perch::bench {
namespace {

constexpr uint64_t kWindow = 216;  // a veth's ring holds 256
constexpr uint64_t kAddedAtOnce = 12;

uint64_t read(uint64_t& counter) { return std::atomic_ref(counter).load(std::memory_order_relaxed); }

// By Zipf's law with exponent 1, from zero.
uint32_t skewed_rank(size_t count, Random& random) {
  return std::min<uint32_t>(std::pow(count + 1, random.unit()), count) - 1;
}

// Half of `skewed` is the full table's, and all of the others. Only `uniform` takes every prefix alike.
void draw_traffic(Load& load, std::string_view kind, const std::string& prefix_file, Random random) {
  std::vector<Prefix> table;
  std::ifstream file(prefix_file);
  for (std::string text; file >> text;) table.push_back(*Prefix::parse(text));
  const bool is_uniform = kind.ends_with("uniform");
  const bool is_skewed = kind.ends_with("skewed");
  for (Draw& draw : load.draws) {
    if (is_skewed && random.chance(0.5)) {
      const auto route = static_cast<uint32_t>(random.below(50));
      draw = {10U << 24 | route % 4 << 16 | route * 5 << 8 | 7,
              1 + skewed_rank(kLoadedCustomers - 1, random)};
      continue;
    }
    const Prefix& prefix = table[is_uniform ? random.below(table.size()) : skewed_rank(table.size(), random)];
    draw = {prefix.address.v4().value | static_cast<uint32_t>(random.next() >> 32 >> prefix.length), 0};
  }
}

// Their ports spread them over the queues, and a queue that wants none drops them.
void send_blanks(const runtime::Descriptor& socket, uint16_t& port) {
  static constexpr std::array<uint8_t, kBlankBytes> kBlank{};
  for (uint32_t i = 0; i < 2 * kAddedAtOnce * kQueues; ++i)
    runtime::send_datagram(socket.get(),
                           {{{kSwitchAddress}, static_cast<uint16_t>(0x8000 | port++)}, kBlank});
}

void keep_loaded(Load& load, const std::vector<int>& cores) {
  constexpr int kLookEveryMs = 10;
  constexpr int kLooksUntilLost = 10;
  const runtime::Descriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  std::array<uint64_t, kQueues> sent_before{};
  std::array<int, kQueues> stalled_looks{};
  uint16_t port = 0;
  for (pollfd input{STDIN_FILENO, POLLIN};;) {
    const bool is_asked = poll(&input, 1, kLookEveryMs) > 0;
    Queue total{};
    bool wants_blanks = false;
    for (const int core : cores) {
      Queue& queue = load.queues[core % kQueues];
      total.right += read(queue.right);
      total.wrong += read(queue.wrong);
      total.blanks_taken += read(queue.blanks_taken);
      const bool has_stalled =
          std::exchange(sent_before[core % kQueues], read(queue.sent)) == read(queue.sent);
      // A router that is only late would be overfilled, but one that has lost the whole window needs more.
      int& stalled = stalled_looks[core % kQueues];
      stalled = has_stalled && read(queue.right) != 0 ? stalled + 1 : 0;
      if (stalled != 0 ? stalled % kLooksUntilLost != 0 : read(queue.in_flight) + kAddedAtOnce > kWindow)
        continue;
      std::atomic_ref(queue.blanks_wanted) = read(queue.blanks_taken) + kAddedAtOnce;
      wants_blanks = true;
    }
    if (wants_blanks) send_blanks(socket, port);
    if (std::string line; is_asked && !std::getline(std::cin, line)) return;
    if (is_asked) std::cout << total.right << ' ' << total.wrong << ' ' << total.blanks_taken << std::endl;
  }
}

Result<> run(const std::vector<std::string>& arguments) {
  const bool is_mirror = arguments.size() == 1;
  if (!is_mirror && arguments.size() < 6)
    return fail("usage: gate_load DEVICE [TRAFFIC PREFIX_FILE SEED NAMESPACE CORE...]");
  ebpf::Object object(ebpf::load_object());
  object.size_array("load", sizeof(Load));
  if (Result<> loaded = object.load(is_mirror ? "bench_mirror" : "bench_switch"); !loaded) return loaded;
  Load& load = object.map_array_of<Load>("load").front();
  const Result<runtime::Descriptor> link =
      object.attach_xdp(static_cast<int>(if_nametoindex(arguments[0].c_str())));
  if (!link) return link.error();
  if (is_mirror) {
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    return Ok{};
  }
  load.is_mirrored = arguments[1] == "mirrored";
  load.is_tagged = arguments[1].starts_with("tagged-");
  draw_traffic(load, arguments[1], arguments[2], Random{mix(std::stoull(arguments[3]))});
  std::vector<int> cores;
  for (const std::string& core : std::span(arguments).subspan(5)) cores.push_back(std::stoi(core));
  // Blanks come from the router's end of the wire.
  const runtime::Descriptor far_end(open(arguments[4].c_str(), O_RDONLY));
  if (setns(far_end.get(), CLONE_NEWNET) != 0) return runtime::system_failure(arguments[4]);
  keep_loaded(load, cores);
  return Ok{};
}

}  // namespace
}  // namespace perch::bench

int main(int argc, char** argv) {
  const perch::Result<> done = perch::bench::run({argv + 1, argv + argc});
  if (!done) std::cerr << done.error().message << '\n';
  return done ? 0 : 1;
}
