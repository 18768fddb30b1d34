#pragma once

// A sandbox with its shadow, among routers. It makes the calls that hosts would, and times each of them.

#include <deque>
#include <map>
#include <set>

#include <nlohmann/json.hpp>

#include "fake_router.h"
#include "frames.h"
#include "sandbox/copy.h"
#include "sandbox/sandbox.h"
#include "stopwatch.h"

namespace perch::cost_fuzz {

// Thrown when the sandbox is over a bound other than one of time.
struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

class Rig {
 public:
  Rig(config::Router initial, Stopwatch& watch);

  config::Router config;                          // edit it, then configure()
  std::vector<bgp::testing::FakeRouter> routers;  // the customer's, then two reflectors; or a border's peers
  bool collector_reads = true;

  bgp::testing::FakeRouter& add_backbone_router(Ipv4Address address, bool has_rt_constraint);
  void configure();
  // Until nothing is left to do, but for so many rounds at most.
  void run(size_t rounds);
  void wait(Duration duration);
  void query(std::string_view what, const nlohmann::json& arguments);

  // Drops the shadow, and makes another over the next rounds.
  void start_copy();
  // The shadow, if there is one, takes over. With `restart`, it drops the TCP connections.
  void fail_over(bool restart);

  // Compares the memory that the sandbox counts with what the allocator gets back. Nothing may follow.
  void audit_memory();

  [[nodiscard]] sandbox::Summary summary() const { return owner_->summary(); }

 private:
  struct Copy {
    std::unique_ptr<sandbox::CopySender> sender;
    sandbox::CopyReceiver receiver;
    std::vector<std::pair<StepKind, Buffer>> batches;  // since the snapshot
  };

  sandbox::Output out() { return {sent_, sent_}; }
  void add_routers();
  bool run_round();
  void deliver(const test::Sent& frame);
  void send_to_sandbox(const bgp::testing::Packet& packet);
  void poll_collector();
  void ship_journal(StepKind kind);
  void replay(StepKind kind, Bytes batch);
  void copy_chunk();
  void dispose_of(std::unique_ptr<sandbox::Sandbox> sandbox);
  void check_memory_limit() const;

  Stopwatch& watch_;
  Time now_{1h};
  test::Capture sent_;
  std::deque<test::Sent> inbox_;
  std::map<IpAddress, size_t> router_at_;
  std::set<size_t> addressed_;  // the routers that have had a segment since they were polled
  size_t rounds_ = 0;
  tcp::Connection collector_;
  std::unique_ptr<sandbox::Sandbox> owner_;
  std::unique_ptr<sandbox::Sandbox> shadow_;
  std::unique_ptr<Copy> copy_;
};

}  // namespace perch::cost_fuzz
