#pragma once

// What hosts say to each other. The host that wants something opens the stream.

#include <variant>

#include "base/archive.h"
#include "base/cost.h"
#include "ownership/signals.h"

namespace perch::host {

// Pairs an answer with its question.
enum class Request : uint32_t {};

// --- On every stream.

struct Open {
  Incarnation from{};
  Incarnation to{};
  std::string build;  // of the host that opens it
};
struct Ping {};

// --- Following an owner's journal.

struct Follow {
  Request request{};
  Epoch epoch{};  // the owner may hear of it after the follower does, and answers then
  std::optional<Position> have;
  bool takes_changes = false;        // release 0.2.1 sends whole borders without it
  std::optional<uint64_t> replayed;  // how far, if what it has was sent ahead, and so may be much more
};
struct Following {
  Request request{};
  uint64_t head = 0;
};
// The journal does not lead on from what the follower has. The owner keeps its tail until it is asked again.
// A border's copy is of the moment when it began, so its owner sends the batches *ahead* instead.
struct CopyFirst {
  Request request{};
  bool is_other_build = false;  // so the copy must come from the owner itself
};
struct NotServing {
  Request request{};
};
struct Batch {
  Position previous;
  Position position;
  uint64_t wanted_from = 0;  // the oldest batch that any follower may still need
  Bytes bytes;
  bool is_quick = false;          // it has no long work
  bool has_other_builds = false;  // among the followers, so whoever takes over must write checkpoints
  uint64_t far_head = 0;          // the owner's head, if the follower is too far behind it for a handover
  Cost cost = 0;
  Revision revision{};  // of the config that the sandbox then has
  bool is_hurried = true;
};
// In place of batches, for a follower of another build.
struct Checkpoint {
  Position previous;
  Position position;
  Bytes bytes;
  bool is_quick = false;
};
// The follower has replayed that much, or has room for it in its host's ReplayBudget.
struct Applied {
  Position position;
};
// Sent whenever it changes. A follower builds a feed's index if its owner does.
struct Cramped {
  bool cramped = false;
};
struct Unfollow {};

// --- Copying a sandbox. The receiver opens with kOpeningFetches, and sends another for each Chunk that it
// has added, which paces the copy to its slower end.

inline constexpr size_t kOpeningFetches = 8;

struct Fetch {
  Request request{};
  bool first = false;
  bool takes_slices = false;  // release 0.2.1 sends a border in one step without it
  uint64_t window_bytes = 0;  // that may be on their way; without it, one chunk for each Fetch
};
struct Chunk {
  Request request{};
  std::optional<Position> last;  // where in the journal the finished copy stands
  Bytes bytes;
};
struct NoCopy {
  Request request{};
};
struct EndCopy {};

struct Message {
  CustomerId customer{};
  std::variant<Open, Ping, Follow, Following, CopyFirst, NotServing, Batch, Applied, ownership::Marker,
               Unfollow, Fetch, Chunk, NoCopy, EndCopy, Cramped, Checkpoint>
      body;
};

}  // namespace perch::host

namespace perch {

// It has tagged fields, as it passes between releases.
template <>
Buffer save(const host::Message& value);
template <>
std::optional<host::Message> load(Bytes bytes, Format format);

}  // namespace perch
