#pragma once

#include "host/channels.h"
#include "host/checkpoint_log.h"
#include "host/pacer.h"
#include "host/publishing/send_window.h"
#include "host/replay_budget.h"
#include "host/room.h"
#include "host/scrapyard.h"
#include "host/tally.h"
#include "host/ticks.h"
#include "node/fabric.h"
#include "rpki/source.h"
#include "sandbox/sandbox.h"

namespace perch::host {

// What the replicas of one host share.
struct Surroundings {
  runtime::Network& network;
  node::Fabric& fabric;
  Channels& channels;
  const Format& format;  // to write
  Formats spoken;
  Pacer uploads;
  Pacer downloads;
  Room room;
  Scrapyard scrapyard;
  Request last_request{};
  Tally tally;
  TableLinks table_links;
  bool is_leaderless = false;
  rpki::Snapshot rpki;
  SnapshotPacer snapshots;
  ReplayBudget replay_budget;
  Ticks ticks;

  Request next_request() { return last_request = Request{raw(last_request) + 1}; }
};

}  // namespace perch::host
