#pragma once

// What a controller knows about its etcd member's disk, and the rules for starting on it. Raft assumes that a
// disk never goes back in time, and an old disk looks like any other from inside, so the controllers keep
// watch on each other's. journal/etcd-membership.md has the argument, and what it does not cover.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace perch::daemon::etcd {

// Kept in the data folder, beside etcd's own files, and told to others only once it is safely there.
struct Record {
  uint64_t cluster = 0;   // etcd's id for it
  uint64_t progress = 0;  // a Raft index that this disk has reached; zero before the first
  std::map<std::string, uint64_t> remembered;  // the highest progress heard from each other controller
  bool outdated = false;                       // another remembered more, so this disk never votes again

  bool operator==(const Record&) const = default;
};

// Starts a site's cluster. It names every controller by ticket, so it is good once, and only for the
// processes that the founder saw with nothing on their disks.
struct Charter {
  uint64_t token = 0;
  std::vector<uint64_t> tickets;
};

enum class State : uint8_t { waiting, starting, learning, voting };

// What a controller tells the others.
struct Standing {
  std::string name;
  State state = State::waiting;
  std::string reason;  // why it waits
  Record record;
  bool has_log = false;
  uint64_t ticket = 0;  // drawn afresh by each process, and after each use
  Charter charter;
};

std::string to_string(State state);
std::string to_json(const Record& record);
std::string to_json(const Standing& standing);
std::optional<Record> parse_record(std::string_view json);
std::optional<Standing> parse_standing(std::string_view json);

// What a controller sees while its member is not running.
struct Situation {
  Standing self;
  std::vector<Standing> others;  // those that answered
  size_t controllers = 0;
  bool is_founder = false;
  bool others_have_quorum = false;
  Duration waited{};
};

struct Decision {
  enum class Step : uint8_t {
    wait,
    write_charter,
    found,   // start empty, under `charter`
    rejoin,  // be removed, start empty as a learner, and be promoted
    resume,  // start on the disk as it is
  };
  Step step = Step::wait;
  std::string reason;
  Charter charter;
};

// How long a doubtful start waits for more witnesses, or for the others to finish an election.
inline constexpr Duration kWitnessPatience = 3s;

Decision decide(const Situation& situation);

void remember(Record& record, const Standing& other);

// Whether `other` has heard of more progress from `name` than its disk now shows.
bool remembers_more(const Standing& other, const std::string& name, const Record& record);

// Whether any controller is known to have been in a working cluster. No new one can be founded after that.
bool is_established(const Record& record);

}  // namespace perch::daemon::etcd
