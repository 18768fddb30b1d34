#include "bgp/bmp.h"

#include "base/ids.h"

namespace perch::bgp::bmp {
namespace {

constexpr uint8_t kVersion = 3;

enum class Type : uint8_t { route_monitoring, statistics, peer_down, peer_up, initiation, termination };

enum class DownReason : uint8_t { sent = 1, closed_by_us, received, closed_by_peer, not_monitored };

// Appends the headers at once, and fills in the length when it goes out of scope.
class Message : public Appender {
 public:
  Message(Buffer& out, Type type) : Appender(out), out_(out), start_(out.size()) {
    u8(kVersion);
    u32(0);
    u8(raw(type));
  }

  Message(Buffer& out, Type type, const PeerHeader& peer) : Message(out, type) {
    constexpr uint8_t kIpv6Flag = 0x80;
    u8(peer.instance ? 1 : 0);
    u8(peer.address.family == Family::ipv6 ? kIpv6Flag : 0);
    u64(raw(peer.instance.value_or(config::RouteDistinguisher{})));
    address(peer.address);
    u32(peer.asn);
    u32(peer.router_id.value);
    u64(0);
  }

  Message(const Message&) = delete;
  ~Message() { store_be(&out_[start_ + 1], static_cast<uint32_t>(out_.size() - start_)); }

  void address(const IpAddress& value) {
    for (size_t i = value.bytes().size(); i < 16; ++i) u8(0);
    bytes(value.bytes());
  }

  void information(uint16_t type, Bytes value) {
    u16(type);
    u16(static_cast<uint16_t>(value.size()));
    bytes(value);
  }

 private:
  Buffer& out_;
  size_t start_;
};

DownReason reason_for(const Ending* ending) {
  if (ending == nullptr) return DownReason::not_monitored;
  switch (ending->cause) {
    case Ending::Cause::sent:
      return DownReason::sent;
    case Ending::Cause::received:
      return DownReason::received;
    case Ending::Cause::timed_out:
    case Ending::Cause::restarted:
      return DownReason::closed_by_us;
    default:
      return DownReason::closed_by_peer;
  }
}

}  // namespace

void encode_initiation(Buffer& out, std::string_view name, std::string_view description) {
  constexpr uint16_t kSysDescr = 1;
  constexpr uint16_t kSysName = 2;
  Message message(out, Type::initiation);
  message.information(kSysDescr, bytes_of(description));
  message.information(kSysName, bytes_of(name));
}

void encode_termination(Buffer& out) {
  constexpr uint16_t kReason = 1;
  constexpr std::array<uint8_t, 2> kAdministrativelyClosed{0, 0};
  Message(out, Type::termination).information(kReason, kAdministrativelyClosed);
}

void encode_peer_up(Buffer& out, const PeerHeader& peer, const Channel& channel) {
  const tcp::Tuple& tuple = channel.tcp().tuple();
  Message message(out, Type::peer_up, peer);
  message.address(tuple.local);
  message.u16(tuple.local_port);
  message.u16(tuple.remote_port);
  encode_open(out, channel.sent());
  encode_open(out, channel.received());
}

void encode_peer_down(Buffer& out, const PeerHeader& peer, const Ending* ending) {
  const DownReason reason = reason_for(ending);
  Message message(out, Type::peer_down, peer);
  message.u8(raw(reason));
  if (reason == DownReason::sent || reason == DownReason::received)
    encode_notification(out, ending->notification);
  if (reason == DownReason::closed_by_us) message.u16(0);  // no event of the state machine is named
}

void encode_statistics(Buffer& out, const PeerHeader& peer, uint64_t routes) {
  constexpr uint16_t kRoutesInAdjRibIn = 7;
  Message message(out, Type::statistics, peer);
  message.u32(1);
  message.u16(kRoutesInAdjRibIn);
  message.u16(sizeof(routes));
  message.u64(routes);
}

void encode_route_monitoring(Buffer& out, const PeerHeader& peer, Bytes updates) {
  while (!updates.empty()) {
    const size_t length = load_be<uint16_t>(&updates[kHeaderBytes - 3]);  // it may pass BGP's limit
    Message(out, Type::route_monitoring, peer).bytes(updates.first(length));
    updates = updates.subspan(length);
  }
}

}  // namespace perch::bgp::bmp
