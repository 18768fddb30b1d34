#pragma once

// The seam between a node's logic and the world. perchd implements Network with sockets; the simulator
// implements it with a queue of events, and runs the same Nodes in virtual time.

#include <array>
#include <memory>
#include <optional>
#include <span>

#include <absl/functional/function_ref.h>

#include "base/cost.h"
#include "base/datagram.h"
#include "base/ids.h"
#include "base/metrics.h"
#include "base/time.h"
#include "security/identity.h"

namespace perch::runtime {

// The UDP sockets of a node. Only I/O nodes face outside.
enum class Socket : uint8_t { fabric, outside };

// The ECN bits of a datagram of the fabric that is *unhurried*: it keeps its place, but wakes nobody, and is
// read in its receiver's next round. A network that changes them costs only wake-ups.
inline constexpr uint8_t kUnhurried = 1;
constexpr bool is_unhurried(const Datagram& datagram) { return (datagram.traffic_class & 3) == kUnhurried; }

// A reliable, ordered connection that carries whole messages. Never reused; zero is none.
enum class StreamId : uint64_t {};

// Sending or receiving a longer one ends the stream.
inline constexpr size_t kMaxMessageBytes = 64 << 20;

enum class CloseReason : uint8_t {
  refused,  // the machine answered that nothing listens there
  lost,     // anything else
};

// How a node keeps up with its sockets; see intake.h.
struct Load {
  bool is_overloaded = false;
  bool has_lasted = false;       // so the overload is more than a burst
  bool is_short_of_cpu = false;  // it has been late for much of the last few seconds
  bool is_behind = false;        // this round has left datagrams unread
  Duration fabric_wait{};        // of those that are being read
};

// Whose a datagram from outside is, and how the kernel can tell the like of it.
struct Sender {
  struct Mark {
    bool is_vni = false;
    // A CircuitKey, which stands for any tags within it too; or the last four bytes of the destination's MAC.
    uint64_t value = 0;

    // For a packet in transit: the last four bytes of the sandbox's own addresses. What looks like control is
    // then diverted only if it is for none of them, so that the sender's router keeps its sessions.
    using Addresses = std::array<uint32_t, 16>;  // as many as a circuit may have
    Addresses own_addresses{};

    auto operator<=>(const Mark&) const = default;
  };

  CustomerId customer{};  // zero for a frame that is nobody's
  Mark mark;
};

// What is sent on the fabric for a node that is late; see deputy.h. Used by another thread than the node's.
class BusyNotices {
 public:
  static constexpr Duration kInterval = 40ms;

  virtual ~BusyNotices() = default;
  virtual void write(Time now, absl::FunctionRef<void(const Datagram&)> send) const = 0;

  // For a datagram that says it is a peer's answer to a notice.
  virtual void read(Time /*now*/, const Datagram& /*answer*/) const {}

  // In place of write(), while the node's thread has the core and does not get through its round.
  virtual void write_if_stuck(absl::FunctionRef<void(const Datagram&)> /*send*/) const {}
};

// No call here calls back into the Node.
class Network {
 public:
  virtual ~Network() = default;

  [[nodiscard]] virtual Time now() const = 0;

  // The node has just done work of that nominal cost. The simulator's clock moves on by it, as a real one
  // has.
  virtual void note_work(Cost /*cost*/) {}

  // Sends at once, or drops.
  virtual void send(Socket socket, std::span<const Datagram> datagrams) = 0;

  // For a probe of the path's MTU, which neither this machine nor a router may fragment.
  virtual void send_unfragmented(Socket socket, const Datagram& datagram) { send(socket, {&datagram, 1}); }

  // For an unhurried datagram that is being delivered: it has lain here for at least so long.
  [[nodiscard]] virtual Duration waited(const Datagram& /*datagram*/) const { return {}; }

  // The Node has been given every datagram that arrived before this time.
  [[nodiscard]] virtual Time drained_at(Socket /*socket*/) const { return now(); }

  // The same for those of one customer from outside, which an overloaded node may have diverted.
  [[nodiscard]] virtual Time drained_of(CustomerId /*customer*/) const { return drained_at(Socket::outside); }

  // How many datagrams this machine has dropped at the socket, either way.
  [[nodiscard]] virtual uint64_t overflows(Socket /*socket*/) const { return 0; }

  // Those two for only what an overloaded node sorts into its control queue; see intake.h.
  [[nodiscard]] virtual Time control_drained_at() const { return drained_at(Socket::outside); }
  [[nodiscard]] virtual uint64_t control_overflows() const { return overflows(Socket::outside); }

  [[nodiscard]] virtual Load load() const { return {}; }
  virtual void set_busy_notices(std::shared_ptr<const BusyNotices> /*notices*/) {}

  // Messages may be sent before the connection is up. A node listens at the port of its fabric socket.
  virtual StreamId connect(Endpoint to) = 0;
  virtual void send(StreamId stream, Bytes message) = 0;  // ignored on a closed stream
  virtual void close(StreamId stream) = 0;                // drops what is unsent; no on_closed() follows

  // As send(), but the receiver need not wake for it.
  virtual void send_unhurried(StreamId stream, Bytes message) { send(stream, message); }

  // A stream to a router: bare TCP, signed if there is a password (RFC 2385). Its messages have no framing,
  // so they arrive cut and joined anyhow.
  virtual StreamId connect_to_router(Endpoint to, std::string_view /*md5_password*/) { return connect(to); }

  // The machine at the other end has taken the connection, though its process may have yet to.
  [[nodiscard]] virtual bool is_connected(StreamId /*stream*/) const { return true; }

  // Bytes accepted by send() that have not left this process. Senders bound it.
  [[nodiscard]] virtual size_t backlog(StreamId stream) const = 0;

  // Who is at the other end, by its certificate, which is for the address that it speaks from. For the stream
  // whose message is being delivered, it is null only in a site that runs without certificates.
  [[nodiscard]] virtual const security::Identity* identity(StreamId /*stream*/) const { return nullptr; }

  // That certificate, in DER. Empty if there is no identity().
  [[nodiscard]] virtual Buffer certificate(StreamId /*stream*/) const { return {}; }
};

// Bytes are valid during the call only. An inbound stream shows itself by its first message.
class Node {
 public:
  virtual ~Node() = default;

  virtual void on_datagrams(Socket /*socket*/, std::span<const Datagram> /*datagrams*/) {}
  virtual void on_message(StreamId stream, Bytes message) = 0;
  virtual void on_closed(StreamId stream, CloseReason reason) = 0;

  // Asked of some datagrams from outside while the node is overloaded. Nothing for a bundle.
  [[nodiscard]] virtual std::optional<Sender> sender_of(const Datagram& /*datagram*/) const { return {}; }

  // Called after every round of events and at the deadline that it last returned. Runs timers and one short
  // slice of background work, and returns a time not later than now if there is more.
  virtual Time poll() = 0;

  // The process is about to stop. The node hands over what it has, and is run until it has left.
  virtual void leave() {}
  [[nodiscard]] virtual bool has_left() const { return true; }

  // The process has crashed while working for that customer, and ends after this call. It is made from a
  // signal handler, in the midst of any other.
  virtual void blame(CustomerId /*customer*/) {}

  // Changes nothing that the node acts on.
  virtual void measure(Metrics& /*metrics*/) {}
};

}  // namespace perch::runtime
