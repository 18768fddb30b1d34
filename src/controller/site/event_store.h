#pragma once

// Keeps the leader's events and incidents in etcd, so that they outlive it.
//
// They are written in numbered segments, each of which holds the site's own events, or those of sessions, or
// one incident, or the reports of patches. Peers choose how often their sessions change, so those events ride
// in transactions that are made anyway, and have their own room. See journal/recorded-incidents.md.

#include "controller/site/cell.h"
#include "controller/site/options.h"

namespace perch::controller {

struct EventSegment {
  int64_t unix_ms = 0;
  Time written_at{};  // the same moment, by the clock that dates all else here
  std::vector<Event> events;
  uint64_t last = 0;  // of all numbers given out; zero from a release that stored nothing below

  // Of the sessions' events that have left the store.
  uint64_t last_dropped = 0;
  Time dropped_until{};

  std::vector<SessionEvent> of_sessions;
  std::optional<Incident> incident;

  // Release 0.2.1 takes a segment with one of these for an empty one of sessions, and may write over it.
  std::vector<Event> of_no_customer;  // once more, so that they outlast the moves of a large patch
  std::deque<PatchRun> patch_runs;
};

class EventStore {
 public:
  EventStore(Cell& cell, const Options& options, const Stored& stored);

  // Call before each transaction. Writes nothing if nothing has happened.
  void flush();

 private:
  struct SiteSegment {
    uint64_t number = 0;
    uint64_t first = 0;  // event; zero in those of earlier leaders, which are never rewritten
  };
  struct Slot {
    uint64_t number = 0;
    EventSegment segment;
  };

  void load(uint64_t number, EventSegment segment, Events::Past& past, std::vector<Event>& unrecorded);
  void load_sessions(Events::Past& past);
  void store_site_events(uint64_t first_changed);
  void store_session_events();
  void store_events_of_no_customer();
  void store_patch_runs();
  void store_incidents();
  void write(uint64_t number, EventSegment& segment);
  uint64_t take_number();
  void release(uint64_t number);

  Cell& cell_;
  const Options& options_;
  uint64_t next_number_ = 0;
  std::set<uint64_t> free_numbers_;
  std::deque<SiteSegment> of_site_;
  std::deque<Slot> of_sessions_;
  std::deque<Slot> of_no_customer_;
  std::optional<Slot> of_patches_;
  std::map<uint64_t, Slot> of_incidents_;  // by the incident's id
  uint64_t last_dropped_ = 0;
  Time dropped_until_;
  Time store_incidents_at_{};
};

}  // namespace perch::controller
