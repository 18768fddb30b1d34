// What an operator can learn of a site's past, and do to its sessions, while nodes move and fail.

#include "operations_fixture.h"

namespace perch::sim {
namespace {

class NightShift : public OperationsTest {
 protected:
  explicit NightShift(lab::Scenario scenario = equal_customers(2, 50))
      : OperationsTest(std::move(scenario), {.io_nodes = 3, .hosts = 4}) {}

  void SetUp() override {
    start_customers();
    timeline.run_for(2s);
    peer = get(customer)["config"]["neighbours"][0]["address"];
  }

  // Repeats a request until a leader has answered it.
  Json insist(const std::string& method, const std::string& path, const Json& body = nullptr) {
    for (int tries = 0; tries < 200; ++tries, timeline.run_for(100ms)) {
      Json answer = call(method, path, body);
      if (answer.is_string()) return answer;
      const std::string code = answer.empty() ? "refused" : answer.value("/error/code"_json_pointer, "");
      if (code != "refused" && code != "outcome_unknown") return answer;
    }
    return {};
  }

  Json get(const std::string& path) { return insist("GET", path); }
  std::string with_ticket(const std::string& path) {
    return path + "?ticket=" + get("ticket")["ticket"].get<std::string>();
  }
  Machine& leader() { return machine(get("status")["leader"]); }
  Json row_of(const std::string& address) {
    return get(customer + "/show/peers?peer=" + address)["peers"][0];
  }
  Json events(const std::string& filter) { return get("events?" + filter)["events"]; }

  void replace_leader() {
    Machine& old = leader();
    old.power_off();
    timeline.run_for(5s);
    old.start();
    timeline.run_for(3s);
  }

  // The number after `series`, or -1.
  int64_t scraped(const std::string& what, const std::string& series) {
    const std::string text = get("metrics/" + what);
    const size_t at = text.find("\n" + series + " ");
    return at == std::string::npos ? -1 : std::stoll(text.substr(at + series.size() + 2));
  }

  const std::string name = plan.customer(0).local_name;
  std::string peer;
};

TEST_F(NightShift, EventsOutliveMovesACrashAndElections) {
  call("POST", customer + "/clear", {{"peer", peer}, {"message", "ticket 4711"}});
  call("POST", customer + "/move", Json::object());
  ASSERT_TRUE(settles());
  machine(seat("owner")).kill();
  timeline.run_for(4s);
  const std::string filter = "kind=bgp_down,moved,promoted&customer=" + name;
  const Json before = events(filter);
  ASSERT_GE(before.size(), 3) << before;
  EXPECT_EQ(before[0]["by"], "operator");
  EXPECT_EQ(before[0]["peer"], peer);

  replace_leader();
  replace_leader();
  const Json after = events(filter);
  ASSERT_EQ(after.size(), before.size()) << after;
  for (size_t i = 0; i < before.size(); ++i) {
    EXPECT_EQ(after[i]["message"], before[i]["message"]);
    EXPECT_NEAR(after[i]["unix_ms"].get<double>(), before[i]["unix_ms"].get<double>(), 100);
  }
  EXPECT_EQ(row_of(peer)["last_reset"]["by"], "operator");
}

TEST_F(NightShift, AFollowerOfEventsSeesNoneTwiceAfterAnElection) {
  const Json first = get("events");
  replace_leader();
  const Json next =
      events(fmt::format("after={}&generation={}", first["last"].dump(), first["generation"].dump()));
  ASSERT_FALSE(next.empty());
  EXPECT_EQ(next[0]["kind"], "leading");
  for (const Json& event : next) EXPECT_NE(event["kind"], "bgp_up");
}

TEST_F(NightShift, SessionsThatComeUpTogetherAreOneEvent) {
  const Json ups = events("kind=bgp_up&customer=" + name);
  ASSERT_EQ(ups.size(), 1) << ups;
  EXPECT_EQ(ups[0]["peers"], get(customer)["sessions"]);
}

TEST_F(NightShift, AFlappingCustomerPushesOutOnlyItsOwnEvents) {
  const Json others = events("customer=" + plan.customer(1).local_name);
  for (int flap = 0; flap < 20; ++flap) {
    call("POST", customer + "/clear", {{"peer", "all"}});
    timeline.run_for(1100ms);
  }
  EXPECT_EQ(events("kind=bgp_up,bgp_down,bgp_failed,cleared&customer=" + name).size(), 32);
  EXPECT_EQ(events("customer=" + plan.customer(1).local_name).size(), others.size());
}

TEST_F(NightShift, AnIncidentNamesItsCauseAndWhatEachCustomerFelt) {
  EXPECT_EQ(get("incidents")["incidents"], Json::array());
  const auto effect_of_losing = [&](const Names& nodes) {
    for (const std::string& node : nodes) machine(node).kill();
    timeline.run_for(3s);
    for (const std::string& node : nodes) machine(node).start();
    timeline.run_for(17s);
    const Json incident = get("incidents")["incidents"].at(0);
    EXPECT_NE(incident["causes"].dump().find(nodes[0]), std::string::npos) << incident;
    for (const Json& victim : incident["customers"]) {
      if (victim["customer"] == name) return victim["effect"];
    }
    return Json();
  };
  EXPECT_EQ(effect_of_losing({seat("owner")}), "failed_over");
  EXPECT_EQ(effect_of_losing({seat("owner"), seat("shadow")}), "lost_sessions");
}

TEST_F(NightShift, ADrainedNodesRebootIsNoIncident) {
  const std::string node = seat("owner");
  drain({node});
  ASSERT_TRUE(becomes("nodes/" + node, "/drain/state", "done"));
  machine(node).power_off();
  timeline.run_for(5s);
  EXPECT_EQ(get("incidents")["incidents"], Json::array());
}

TEST_F(NightShift, AClearAtAnyMomentOfAMoveIsDoneOnce) {
  const auto clears = [&] {
    return get(customer + "/show/history?limit=1")["history"][0]["sequence"].get<int>();
  };
  const int before = clears();
  const std::string owner = seat("owner");
  site.call("POST", "/v1/" + customer + "/move", Json::object());
  int done = 0;
  int sent = 0;
  bool has_moved = false;
  for (; !has_moved && sent < 4000; ++sent, timeline.run_for(500us)) {
    if (sent % 50 == 0) {
      site.call("GET", "/v1/" + customer, nullptr, [&](int /*status*/, const Json& answer) {
        has_moved = answer.value("owner", owner) != owner;
      });
    }
    site.call("POST", "/v1/" + customer + "/clear", {{"peer", peer}, {"kind", "soft_in"}},
              [&](int status, const Json& answer) {
                done += status == 200 ? 1 : 0;
                EXPECT_TRUE(status == 200 || answer.value("/error/code"_json_pointer, "") == "overtaken")
                    << answer;
              });
  }
  EXPECT_TRUE(has_moved);
  timeline.run_for(4s);
  EXPECT_GT(done, sent * 3 / 4);
  EXPECT_EQ(clears() - before, done);
}

class ClearInAFault : public NightShift, public testing::WithParamInterface<int> {};

// Each node fails at some moment between the request and its answer.
TEST_P(ClearInAFault, IsDoneOnceWhenItIsRepeated) {
  for (int round = 1; round <= 2; ++round) {
    Machine& victim = round == 1 ? machine(seat("owner")) : leader();
    const std::string path = with_ticket(customer + "/clear");
    site.call_at(leader(), "POST", "/v1/" + path, Json{{"peer", peer}}.dump(), {});
    timeline.run_for(GetParam() * 1ms);
    victim.power_off();
    for (int repeat = 0; repeat < 2; ++repeat) {
      timeline.run_for(3s);
      EXPECT_EQ(insist("POST", path, {{"peer", peer}})["cleared"], 1);
    }
    victim.start();
    ASSERT_TRUE(settles());
    EXPECT_EQ(row_of(peer)["resets"], round);
  }
  EXPECT_NE(get("audit").dump().find("/clear peer=" + peer + " kind=hard"), std::string::npos);
}

INSTANTIATE_TEST_SUITE_P(AfterMilliseconds, ClearInAFault, testing::Values(1, 2, 3, 4, 6, 9));

TEST_F(NightShift, AClearOfNoSuchPeerOrOfNoSuchKindIsRefused) {
  EXPECT_EQ(call("POST", customer + "/clear", {{"peer", "192.0.2.99"}})["error"]["code"], "not_found");
  EXPECT_EQ(call("POST", customer + "/clear", {{"peer", peer}, {"kind", "firm"}})["error"]["path"], "kind");
  EXPECT_EQ(call("POST", customer + "/clear", Json::object())["error"]["path"], "peer");
  EXPECT_EQ(call("GET", customer + "/show/clear?kind=hard")["error"]["code"], "not_found");
  expect_that_nobody_noticed();
}

TEST_F(NightShift, ADisabledPeerStaysDownThoughBothCopiesAreLost) {
  EXPECT_EQ(call("POST", customer + "/disable", {{"peer", peer}})["changed"], true);
  EXPECT_EQ(call("POST", customer + "/disable", {{"peer", peer}})["changed"], false);
  const Names hosts{seat("owner"), seat("shadow")};
  for (const std::string& host : hosts) machine(host).kill();
  for (const std::string& host : hosts) machine(host).start();
  timeline.run_for(8s);
  EXPECT_EQ(row_of(peer)["why_down"], "it is disabled");
  call("POST", customer + "/enable", {{"peer", peer}});
  EXPECT_TRUE(becomes(customer + "/show/peers?peer=" + peer, "/peers/0/state", "Established"));
}

TEST_F(NightShift, ACustomerWithEveryCircuitDisabledStillMoves) {
  const Json circuits = get(customer)["config"]["circuits"];
  for (const Json& circuit : circuits)
    EXPECT_EQ(call("POST", customer + "/disable", {{"circuit", circuit["name"]}})["changed"], true);
  for (const char* part : {"owner", "gate"}) empty({seat(part)});
  EXPECT_TRUE(becomes(customer, "/protected", true));
  EXPECT_EQ(row_of(peer)["disabled_circuit"], circuits[0]["name"]);
  EXPECT_TRUE(
      call("POST", "apply", {{"customers", {{{"name", "heir"}, {"circuits", circuits}}}}}).contains("error"));
  for (const Json& circuit : circuits) call("POST", customer + "/enable", {{"circuit", circuit["name"]}});
  EXPECT_TRUE(becomes(customer + "/show/peers?peer=" + peer, "/peers/0/state", "Established"));
}

TEST_F(NightShift, ScrapedCountersNeverFallInAMove) {
  const std::string circuit = get(customer)["config"]["circuits"][0]["name"];
  const std::string series =
      fmt::format(R"(perch_circuit_received_bytes_total{{customer="{}",circuit="{}"}})", name, circuit);
  const int64_t first = scraped("circuits", series);
  ASSERT_GT(first, 0);
  const std::string gate = seat("gate");
  drain({gate});
  int64_t last = first;
  for (int scrapes = 0; scrapes < 400; ++scrapes, timeline.run_for(2ms)) {
    const int64_t next = scraped("circuits", series);
    if (next == -1) continue;
    ASSERT_GE(next, std::exchange(last, next));
  }
  EXPECT_NE(seat("gate"), gate);
  EXPECT_GT(last, first);
  EXPECT_GE(scraped("circuits?customer=" + name, series), last);
}

TEST_F(NightShift, AFrozenHostCostsAScrapeOnlyItsOwnCustomers) {
  const std::string series =
      fmt::format(R"(perch_peer_established{{customer="{}",peer="{}",side="customer"}})", name, peer);
  EXPECT_EQ(scraped("peers", "perch_scrape_missing_customers"), 0);
  machine(seat("owner")).pause();
  EXPECT_EQ(scraped("peers", "perch_scrape_missing_customers"), 1);
  EXPECT_EQ(scraped("peers", series), 1);
}

class NightShiftAtBorders : public NightShift {
 protected:
  NightShiftAtBorders() : NightShift(with_borders()) {}

  static lab::Scenario with_borders() {
    lab::Scenario scenario = equal_customers(1, 50);
    scenario.fleet.backbone = lab::Backbone::borders;
    return scenario;
  }
};

TEST_F(NightShiftAtBorders, APeerOutsideIsShownClearedAndDisabled) {
  // Two answers are compared, so the routes must not change between them.
  outside.shard().stop_load(timeline.now());
  timeline.run_for(1s);
  const std::string border = "customers/border:a";
  const Json outsider = get(border + "/show/peers")["peers"][0];
  const std::string address = outsider["peer"];
  const Json sent = get(border + "/show/routes?view=advertised&limit=500&peer=" + address);
  EXPECT_GT(sent["routes"].size(), 0);
  EXPECT_EQ(sent["routes"].size(), outsider["advertised"]);

  for (const char* kind : {"soft_in", "soft_out", "hard"})
    EXPECT_EQ(call("POST", border + "/clear", {{"peer", address}, {"kind", kind}})["cleared"], 1);
  ASSERT_TRUE(becomes(border + "/show/peers?peer=" + address, "/peers/0/state", "Established"));
  EXPECT_EQ(call("POST", border + "/disable", {{"peer", address}})["changed"], true);
  timeline.run_for(2s);
  const Json downs = events("kind=bgp_down&customer=border:a");
  ASSERT_EQ(downs.size(), 2) << downs;
  EXPECT_EQ(downs[1]["by"], "operator");
}

}  // namespace
}  // namespace perch::sim
