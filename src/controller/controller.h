#pragma once

// The logic of `perchd controller`. docs/controller.md says how it works.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "controller/api/api.h"
#include "controller/api/token_files.h"
#include "controller/store/store.h"
#include "runtime/node.h"

namespace perch::controller {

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
  PowerStatus power_status;                                       // optional
  std::function<bool()> is_voting = [] { return true; };          // its own etcd member
  std::function<std::string()> etcd_problem = [] { return ""; };  // for the operator, if one is known
  std::function<std::string()> etcd_warning = [] { return ""; };  // likewise, of an etcd that still works

  // Seconds since 1970. For people to read, and to date a fault that no living process saw (site/outages.h).
  std::function<int64_t()> wall_clock = [] { return 0; };
  std::function<bool()> is_clock_synchronised = [] { return true; };
  std::string boot_id;  // of the machine, if it is known

  // Judges the certificates of nodes whose streams are relayed. Null in a site that runs without any.
  std::shared_ptr<const security::Introducer> introducer;
};

class Controller final : public runtime::Node {
 public:
  // The store must run no callback once the controller is destroyed.
  Controller(Options options, runtime::Network& network, Store& store);
  ~Controller() override;

  // Replies exactly once, within this call or later. Follow it with poll().
  void handle(Request request, Reply reply);

  void on_message(runtime::StreamId stream, Bytes message) override;
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override;
  Time poll() override;
  void measure(Metrics& metrics) override;

  // A leader gives up the lead, so that another takes it at once.
  void leave() override;
  [[nodiscard]] bool has_left() const override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace perch::controller
