#pragma once

// What a controller is told when it starts.

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "controller/store/log_position.h"
#include "runtime/node.h"

namespace perch::controller {

class TokenFiles;

struct Peer {
  std::string name;
  Ipv4Address address;
};

// Asks whether a node's machine is switched off. The answer comes once, on the node's thread.
using PowerStatus = std::function<void(std::string node, std::function<void(bool off)>)>;

struct Options {
  std::string name;
  std::string rack;
  Endpoint self;
  Incarnation incarnation{};
  uint64_t seed = 0;
  std::vector<Peer> controllers;            // this one too; all listen at the port of `self`
  std::string admin_token_hash;             // of the first token, if node.yaml names one
  std::shared_ptr<TokenFiles> token_files;  // with neither of these, the API asks for no token
  int64_t certificate_ends_at = 0;          // in seconds since 1970, if it has one
  std::string build;
  uint32_t resync_s =
      60;  // how often a customer is planned although nothing has changed; see planning/sweep.h
  PowerStatus power_status;                                       // optional
  std::function<bool()> is_voting = [] { return true; };          // its own etcd member
  std::function<std::string()> etcd_problem = [] { return ""; };  // for the operator, if one is known
  // Likewise, of an etcd that still works. By their kind in the status.
  using Warnings = std::map<std::string, std::string>;
  std::function<Warnings()> etcd_warnings = [] { return Warnings(); };

  // Only if the controllers run etcd themselves; see Testimony in daemon/etcd/standing.h.
  LocateInLog locate_in_log;
  std::function<void(const std::string& node, const proto::LogPosition&)> on_testimony;

  // Seconds since 1970. For people to read, and to date a fault that no living process saw (site/outages.h).
  std::function<int64_t()> wall_clock = [] { return 0; };
  std::function<int64_t()> wall_clock_ms = [] { return 0; };  // the same, to date events
  std::function<bool()> is_clock_synchronised = [] { return true; };
  std::string boot_id;  // of the machine, if it is known

  // Judges the certificates of nodes whose streams are relayed. Null in a site that runs without any.
  std::shared_ptr<const security::Introducer> introducer;
};

}  // namespace perch::controller
