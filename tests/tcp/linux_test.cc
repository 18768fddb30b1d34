// Perch's TCP against the kernel's, over a veth pair in a network namespace of the test's own.

#include <fstream>

#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "link.h"
#include "wire/ip.h"

namespace perch::tcp::testing {
namespace {

constexpr uint64_t kBytes = 1'000'000;
constexpr double kFaultChance = 0.05;  // each of loss, duplication and reordering, in each direction

// The kernel is 192.0.2.2 and 2001:db8::2 on "linux"; we write and read packets on "perch".
bool enter_namespace() {
  const auto uid = getuid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return false;
  std::ofstream("/proc/self/uid_map") << fmt::format("0 {} 1", uid);
  return std::system(R"(set -e
      ip link add linux address 02:00:00:00:00:02 arp off type veth peer name perch
      ethtool -K linux tx off >/dev/null
      ip link set perch up; ip link set linux up
      ip address add 192.0.2.2/24 dev linux; ip address add 2001:db8::2/64 dev linux nodad)") == 0;
}

struct Descriptor {
  int fd = -1;
  ~Descriptor() { close(fd); }
};

// An IPv4 address is mapped, as the kernel's sockets here are all IPv6.
sockaddr_in6 socket_address(const IpAddress& address, uint16_t port) {
  sockaddr_in6 result{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  if (address.family == Family::ipv4) result.sin6_addr.s6_addr16[5] = 0xffff;
  std::ranges::copy(address.bytes(), result.sin6_addr.s6_addr + 16 - address.bytes().size());
  return result;
}

struct Case {
  Family family;
  std::string_view md5_key;
  bool we_connect;
};

class WithLinux : public ::testing::TestWithParam<Case> {
 protected:
  void SetUp() override {
    ASSERT_GE(packets_.fd, 0) << "needs user namespaces, iproute2 and ethtool";
    static uint16_t port = 1024;
    tuple_.remote_port = ++port;
    link_.sll_ifindex = static_cast<int>(if_nametoindex("perch"));
    ASSERT_EQ(bind(packets_.fd, reinterpret_cast<sockaddr*>(&link_), sizeof link_), 0);

    tcp_md5sig key{.tcpm_keylen = static_cast<uint16_t>(GetParam().md5_key.size())};
    const sockaddr_in6 perch = socket_address(tuple_.local, tuple_.local_port);
    const sockaddr_in6 kernel = socket_address(tuple_.remote, tuple_.remote_port);
    std::memcpy(&key.tcpm_addr, &perch, sizeof perch);
    std::ranges::copy(GetParam().md5_key, key.tcpm_key);
    if (key.tcpm_keylen != 0 && setsockopt(socket_.fd, IPPROTO_TCP, TCP_MD5SIG, &key, sizeof key) != 0)
      GTEST_SKIP() << "this kernel has no TCP MD5";
    ASSERT_EQ(bind(socket_.fd, reinterpret_cast<const sockaddr*>(&kernel), sizeof kernel), 0);
    if (GetParam().we_connect) {
      listen(socket_.fd, 1);
      perch_.tcp = Connection::connect(tuple_, kInitial, perch_.settings);
    } else {
      std::ignore = connect(socket_.fd, reinterpret_cast<const sockaddr*>(&perch), sizeof perch);
      stream_.fd = dup(socket_.fd);
    }
  }

  static Time now() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

  void run_perch() {
    pollfd waiting{packets_.fd, POLLIN};
    poll(&waiting, 1, 1);
    for (Buffer bytes(2000); recv(packets_.fd, bytes.data(), bytes.size(), 0) > 0;)
      impair(bytes, held_in_, [&](const Buffer& packet) { deliver(packet); });
    perch_.work();
    Packets out;
    perch_.tcp.poll(now(), out);
    for (const Packet& sent : out)
      impair(sent.bytes, held_out_, [&](const Buffer& bytes) { transmit(bytes); });
  }

  void run_kernel() {
    if (stream_.fd < 0) stream_.fd = accept4(socket_.fd, nullptr, nullptr, SOCK_NONBLOCK);
    Buffer bytes(std::min<uint64_t>(kBytes - kernel_.written, 16'384));
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = stream_byte(kernel_.written + i);
    kernel_.written += std::max<ssize_t>(::send(stream_.fd, bytes.data(), bytes.size(), MSG_NOSIGNAL), 0);
    bytes.resize(1 << 16);
    const ssize_t size = recv(stream_.fd, bytes.data(), bytes.size(), 0);
    for (ssize_t i = 0; i < size; ++i) kernel_.wrong_bytes += bytes[i] != stream_byte(kernel_.read++);
    if (size == 0) shutdown(stream_.fd, SHUT_WR);
  }

  bool run_until(const std::function<bool()>& done) {
    for (const Time end = now() + 120s; !done() && now() < end;) {
      run_perch();
      run_kernel();
    }
    return done();
  }

  End perch_{.settings = {.mss = mss_for(GetParam().family, 1500), .md5_key = GetParam().md5_key},
             .to_write = kBytes};
  End kernel_;  // only its counts are used

 private:
  static constexpr Sequence kInitial = Sequence{} - kBytes / 2;  // wraps half way

  // A packet that is held goes out behind the next.
  void impair(const Buffer& packet, Buffer& held, const auto& pass) {
    if (random_.chance(kFaultChance)) return;
    if (held.empty() && random_.chance(kFaultChance)) return void(held = packet);
    pass(packet);
    if (random_.chance(kFaultChance)) pass(packet);
    if (!held.empty()) pass(std::exchange(held, {}));
  }

  void deliver(Bytes bytes) {
    const auto packet = wire::parse_ip(bytes);
    if (!packet || packet->protocol != wire::Protocol::tcp) return;
    const auto segment = decode(packet->source, packet->destination, packet->payload);
    ASSERT_TRUE(segment);
    if (segment->tuple != tuple_) return;
    if (!perch_.tcp.closed()) {
      perch_.tcp.on_segment(now(), *segment);
    } else if (auto accepted = Connection::accept(*segment, kInitial, perch_.settings)) {
      perch_.tcp = std::move(*accepted);
    }
  }

  void transmit(Bytes segment) {
    Buffer bytes(wire::ip_header_bytes(GetParam().family) + segment.size());
    Writer out(bytes);
    wire::write_ip(out, {tuple_.local, tuple_.remote, wire::Protocol::tcp}, segment.size());
    out.bytes(segment);
    ASSERT_GT(
        sendto(packets_.fd, bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&link_), sizeof link_),
        0);
  }

  // Sockets belong to the namespace that they were made in.
  static int open_socket(int domain, int type) {
    static const bool entered = enter_namespace();
    return entered ? socket(domain, type | SOCK_NONBLOCK, 0) : -1;
  }

  Tuple tuple_ = client_tuple(GetParam().family);
  sockaddr_ll link_{.sll_family = AF_PACKET,
                    .sll_protocol = htons(GetParam().family == Family::ipv4 ? ETH_P_IP : ETH_P_IPV6),
                    .sll_halen = ETH_ALEN,
                    .sll_addr = {2, 0, 0, 0, 0, 2}};
  Descriptor packets_{open_socket(AF_PACKET, SOCK_DGRAM)};
  Descriptor socket_{open_socket(AF_INET6, SOCK_STREAM)};
  Descriptor stream_;
  Random random_{1};
  Buffer held_in_;
  Buffer held_out_;
};

TEST_P(WithLinux, CarriesAStreamEachWayIntactOverAFaultyLinkAndCloses) {
  ASSERT_TRUE(run_until([&] { return perch_.read == kBytes && kernel_.read == kBytes; }))
      << "Perch read " << perch_.read << " and Linux " << kernel_.read;
  EXPECT_EQ(perch_.wrong_bytes + kernel_.wrong_bytes, 0);
  perch_.tcp.close(now());
  EXPECT_TRUE(run_until([&] { return perch_.tcp.peer_closed(); }));
  EXPECT_EQ(perch_.tcp.failure(), Failure::none);
}

INSTANTIATE_TEST_SUITE_P(, WithLinux,
                         ::testing::Values(Case{Family::ipv4, "", true}, Case{Family::ipv4, "secret", false},
                                           Case{Family::ipv6, "", false}, Case{Family::ipv6, "secret", true}),
                         [](const auto& info) {
                           return fmt::format("{}_{}_{}", info.param.family,
                                              info.param.md5_key.empty() ? "plain" : "md5",
                                              info.param.we_connect ? "active" : "passive");
                         });

}  // namespace
}  // namespace perch::tcp::testing
