#pragma once

// The messages by which a sandbox's BFD sessions run at its gate while they are Up. They travel beside those
// of stream.h, so any may be lost, repeated or late. io/bfd/README.md has the rules.
//
//   owner                       I/O node
//   BfdQuestion  ------------>                after a fault, and only to the gate
//                <------------  BfdPage
//   BfdChanges   ------------>                to the standby first
//                <------------  BfdAck
//                <------------  BfdEndings    until the owner has removed those sessions
//                <------------  BfdUnsent     while the gate has no lease

#include <variant>
#include <vector>

#include "wire/bfd.h"

namespace perch::fib {

// A session, from when it has come Up until it leaves that state.
struct BfdEntry {
  enum class Ending : uint8_t {
    none,
    timed_out,
    by_peer,    // with the packet `heard`
    abandoned,  // the peer had left it while it idled, which is no failure
  };

  Vni circuit{};  // of the peer
  IpAddress peer;
  uint16_t port = 0;
  uint64_t serial = 0;  // rises each time that the session comes Up, also from one owner to the next
  IpAddress source;
  std::optional<wire::Hop> hop;  // nothing while there is no way to the peer
  wire::BfdPacket said;
  wire::BfdPacket heard;  // has the Poll bit if the sandbox owes a Final
  wire::BfdTimers in_force;
  Duration grace{};  // after the detection time, for a session that idles

  // Only from the gate.
  Ending ending = Ending::none;
  Duration ended_ago{};

  [[nodiscard]] uint32_t discriminator() const { return said.my_discriminator; }
  bool operator==(const BfdEntry&) const = default;
};

inline constexpr size_t kBfdEntriesInMessage = 6;  // for one datagram
inline constexpr size_t kBfdEntriesInPage = 36;    // for one record

// What has changed after version `from`. Each epoch's versions start at zero.
struct BfdChanges {
  uint64_t from = 0;
  uint64_t to = 0;
  std::vector<BfdEntry> sessions;
  std::vector<uint32_t> removed;
  bool is_latest = false;  // so any session that has not been named in this epoch is gone
};

struct BfdAck {
  uint64_t version = 0;
  bool is_complete = false;  // it has had `is_latest`
};

struct BfdQuestion {
  uint32_t after = 0;  // a discriminator
};

// One that is not full is the last.
struct BfdPage {
  uint32_t after = 0;
  std::vector<BfdEntry> sessions;
};

struct BfdEndings {
  std::vector<BfdEntry> sessions;
};

// The owner is to send these as frames of its own.
struct BfdUnsent {
  std::vector<uint32_t> periodic;  // by discriminator
  std::vector<uint32_t> finals;
};

struct BfdMessage {
  using Body = std::variant<BfdChanges, BfdAck, BfdQuestion, BfdPage, BfdEndings, BfdUnsent>;

  Epoch epoch{};
  Body body;
};

inline void add_bfd_frame(wire::FrameSink& sink, const BfdEntry& entry, const wire::BfdPacket& packet) {
  if (entry.hop) wire::add_bfd_frame(sink, *entry.hop, entry.source, entry.peer, packet, entry.port);
}

}  // namespace perch::fib
