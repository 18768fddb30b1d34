#include "host/queries.h"

#include <gmock/gmock.h>

#include "net/vpn.h"

namespace perch::host {
namespace {

using nlohmann::json;
using test::Vpn;

constexpr CustomerId kCustomer{1};
constexpr uint8_t kRouters = 30;
constexpr uint32_t kPrefixes = 5;
constexpr size_t kLargestSlice = 40 << 10;

// Each of the customer's routers announces the same prefixes, with 900 communities.
class HeavyRoutes : public testing::Test {
 protected:
  HeavyRoutes() {
    for (uint8_t branch = 1; branch <= kRouters; ++branch) {
      vpn.branch(branch).configure(vpn.now, [](config::Customer& router) {
        router.static_routes.clear();
        for (uint32_t i = 0; i < kPrefixes; ++i) router.static_routes.push_back({Vpn::route(1, i)});
        std::vector<config::Term> terms;
        for (uint32_t i = 0; i < 900; ++i) {
          if (i % 60 == 0)
            terms.push_back({.name = fmt::format("tag-{}", i), .action = config::Action::next});
          terms.back().set.add_communities.standard.push_back(config::Community{0xea60c350 + i});
        }
        terms.push_back({.name = "own", .match = {.prefixes = {{test::prefix("21.0.0.0/8"), 8, 32}}}});
        router.policies[1].terms = terms;
      });
    }
    EXPECT_TRUE(vpn.run_until([&] { return vpn.west.owner().summary().routes >= kRouters * kPrefixes + 1; }));
  }

  uint64_t start(const std::string& what, const json& arguments) {
    proto::Query query;
    query.set_id(++last_query);
    query.set_customer(raw(kCustomer));
    query.set_what(what);
    query.set_arguments_json(arguments.dump());
    queries.start(vpn.now, query);
    return last_query;
  }

  // All the pages of an answer.
  std::vector<json> ask(const std::string& what, json arguments) {
    std::vector<json> pages;
    do {
      if (!pages.empty()) arguments["after"] = pages.back()["next"];
      const uint64_t query = start(what, arguments);
      while (queries.has_work(kCustomer)) queries.work(vpn.now, kCustomer);
      EXPECT_LT(answers.at(query).size(), Page::kMaxBytes + kLargestSlice);
      pages.push_back(json::parse(answers.at(query)));
    } while (pages.back().contains("next"));
    return pages;
  }

  Vpn vpn{{.routes = 1, .west_branches = kRouters, .every_feature = false}};
  uint64_t last_query = 0;
  std::map<uint64_t, std::string> answers;
  Queries queries{"host-0", [this](CustomerId) { return &vpn.west.owner(); },
                  [this](uint64_t query, Result<std::string> text) {
                    answers[query] = text ? *text : text.error().message;
                  }};
};

TEST_F(HeavyRoutes, ComeInBoundedPagesThatShowEveryPathOnce) {
  std::multiset<std::string> shown;
  for (const json& page : ask("routes", {{"prefix", "21.0.0.0/8"}, {"limit", 500u}})) {
    std::set<std::string> prefixes;
    for (const json& route : page["routes"]) {
      EXPECT_TRUE(prefixes.insert(route["prefix"]).second) << "a route is one row of its page";
      for (const json& path : route["paths"]) {
        EXPECT_EQ(path["communities"].size(), 900u);
        shown.insert(route["prefix"].get<std::string>() + path["peer"].get<std::string>());
      }
    }
  }
  EXPECT_EQ(shown.size(), kRouters * kPrefixes);
  EXPECT_EQ(std::set(shown.begin(), shown.end()).size(), shown.size());
}

TEST_F(HeavyRoutes, MakeNoSliceLarge) {
  for (const char* what : {"routes", "fib", "explain", "peers", "circuits", "neighbours"}) {
    json arguments{{"prefix", to_string(Vpn::route(1, 0))}, {"limit", 500}};
    for (json slice{{"next", ""}}; slice.contains("next"); arguments["after"] = slice.value("next", "")) {
      slice = vpn.west.show(vpn.now, what, arguments);
      ASSERT_LT(slice.dump().size(), kLargestSlice) << what;
    }
  }
}

TEST_F(HeavyRoutes, AreExplainedForEveryPathAndPeer) {
  size_t paths = 0;
  size_t peers = 0;
  for (const json& page : ask("explain", {{"prefix", "21.0.0.1"}})) {
    paths += page["paths"].size();
    peers += page["peers"].size();
  }
  EXPECT_EQ(paths, kRouters);
  EXPECT_EQ(peers, kRouters + 1);
}

TEST_F(HeavyRoutes, FiltersAndLimitsHoldAcrossSlices) {
  EXPECT_EQ(ask("peers", json::object()).at(0)["peers"].size(), kRouters + 1);
  EXPECT_EQ(ask("peers", {{"limit", 25u}}).at(0)["peers"].size(), 25u);
  EXPECT_EQ(ask("peers", {{"peer", "192.168.29.2"}}).at(0)["peers"].size(), 1u);
  const std::vector<json> pages =
      ask("routes", {{"peer", "192.168.29.2"}, {"prefix", "21.0.0.0/8"}, {"limit", 2u}});
  ASSERT_EQ(pages.size(), 3u);
  EXPECT_EQ(pages[0]["routes"][1]["paths"].size(), 1u);
}

TEST_F(HeavyRoutes, ACancelledQueryCostsNothingMore) {
  proto::Cancel cancel;
  cancel.set_customer(raw(kCustomer));
  cancel.set_query(start("routes", json::object()));
  queries.work(vpn.now, kCustomer);
  ASSERT_TRUE(queries.has_work(kCustomer));
  queries.cancel(cancel);
  EXPECT_FALSE(queries.has_work(kCustomer));
  EXPECT_TRUE(answers.empty());
}

TEST_F(HeavyRoutes, QueriesThatNobodyCancelsDoNotPileUp) {
  for (int i = 0; i < 1000; ++i) start("bmp", json::object());
  while (queries.has_work(kCustomer)) queries.work(vpn.now, kCustomer);
  EXPECT_LT(answers.size(), 100u);
  EXPECT_TRUE(answers.contains(last_query));
}

TEST_F(HeavyRoutes, ABusyHostAnswersWithAShortPage) {
  const uint64_t query = start("routes", json::object());
  queries.work(vpn.now + 1s, kCustomer);
  EXPECT_TRUE(json::parse(answers.at(query)).contains("next"));
}

}  // namespace
}  // namespace perch::host
