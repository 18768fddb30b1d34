#pragma once

// The messages by which an owner keeps one I/O node's table equal to its sandbox. They travel as records of
// the fabric, so any may be lost, repeated or late. journal/table-stream.md has the reasons.
//
//   owner                       I/O node
//   Offer        ------------>
//                <------------  Answer: where the table stands, so that the owner can go on from there
//   Chunk 1, 2...  ---------->
//                <------------  Ack, with a page of the neighbours from before a restart if the owner wants
//                one
//                <------------  Reset: the node has lost the table, or has no room for it
//
// A node that joins in a recovery first copies the last routes, which no owner has:
//
//   I/O node                    gate
//   PageRequest  ------------>
//                <------------  Page
//
// While the gate has last routes, it sends Lookups ahead of each packet that it punts, and for a
// LookupRequest.

#include <variant>

#include "base/archive.h"
#include "base/bytes.h"
#include "fib/bfd_stream.h"
#include "fib/update.h"

namespace perch::fib {

// Rises with each stream that a host opens.
enum class StreamNumber : uint64_t {};

// No more chunks of a stream may be on their way or waiting to be applied.
inline constexpr size_t kWindowChunks = 32;

// A stream numbers its groups from one up to this at most.
inline constexpr uint32_t kMaxGroupId = 2048;

struct Offer {
  uint64_t prefixes = 0;
  bool takes_lookups = false;
  bool has_bfd = false;  // and will send its sessions to a node that `ends_bfd`
};

// A table, in terms of the customer's journal.
struct Version {
  Position complete;  // it has every change up to here; zero while a whole table is arriving
  Position newest;    // and none from beyond here

  bool operator==(const Version&) const = default;
};

struct Answer {
  Version version;
  bool is_in_use = false;
  bool is_overlaid = false;         // it has entries that are from before a restart, and yet to be swept
  bool heeds_awaited = false;       // otherwise it applies every entry of an overlay at once; see Awaited
  bool shares_last_routes = false;  // it knows of PageRequest, Page and LookupRequest
  bool ends_bfd = false;            // it knows of BfdMessage
};

// What holds once a chunk has been applied.
struct TableState {
  Version version;
  bool is_synchronous =
      false;  // the owner lets no segment overtake its changes, so the gate may use the table
  bool is_recovering = false;  // the sandbox has yet to hear End-of-RIB
  Revision revision{};  // of the config that all the owner's entries have been through; zero if not yet known
  std::optional<Neighbour> wants_neighbours_after;  // by its circuit and address; see NeighbourPage

  bool operator==(const TableState&) const = default;
};

struct Chunk {
  // What the first chunk of a stream does to the table that the node has.
  enum class Start : uint8_t { none, resume, replace, overlay };

  uint64_t sequence = 0;  // from one
  Start start = Start::none;
  TableState state;
  Buffer update;              // by encode(); it is decoded only when its turn comes
  bool follows_copy = false;  // this overlay is of the gate's last routes, which the node must copy first
};

// Some of the neighbours that the node has from before a restart. It forwards to them without asking, so the
// new sandbox would otherwise never learn of them. An empty page is the last.
struct NeighbourPage {
  static constexpr size_t kMaxNeighbours = 24;  // for one datagram

  Neighbour after;
  std::vector<Neighbour> neighbours;
};

struct Ack {
  uint64_t applied = 0;
  uint32_t waiting = 0;  // a bit for each of the chunks after that one, if it has arrived
  std::optional<NeighbourPage> page;
  bool wants_whole = false;  // in a new stream, while it goes on by the table that it has
};
static_assert(kWindowChunks <= 8 * sizeof(Ack::waiting));

struct Reset {
  bool ends_bfd = false;  // as in Answer
};

// These two have the epoch and the number of the stream that waits for the copy.
struct PageRequest {
  Bookmark from;
  Position position;    // the stream has no withdrawal from before this, so the gate must have applied those
  Revision revision{};  // the entries must have been through this config
};

struct Page {
  Bookmark from;
  Bookmark next;
  Buffer update;  // by encode()
};

struct LookupRequest {
  IpAddress source;
  IpAddress destination;  // whose Lookup with no sender comes last
};

struct Message {
  StreamNumber stream{};
  std::variant<Offer, Answer, Chunk, Ack, Reset, PageRequest, Page, LookupRequest, Lookup, BfdMessage> body;
};

// An update must release no groups, or all from one up to some number. A sorted route takes about three
// bytes.
Buffer encode(const Update& update);

// Nothing if it is malformed, or has a group above kMaxGroupId.
std::optional<Update> decode(Bytes bytes);

}  // namespace perch::fib

namespace perch {

// It has tagged fields, as it passes between releases.
template <>
Buffer save(const fib::Message& value);
template <>
std::optional<fib::Message> load(Bytes bytes, Format format);

}  // namespace perch
