// Both sides of promise 4 between two joined sites, under drawn faults: one office dies for good, and then
// two short outages each strike some borders and offices. No dead route may outlast 120 s, and no live one
// may go.

#include "sites.h"

namespace perch::test {
namespace {

class DrawnLosses : public Sites, public testing::WithParamInterface<uint64_t> {
 protected:
  enum class Fault : uint8_t { replaced, resumed, cut_off };

  bool has_route(Router* office, const Router* origin) {
    const std::string wanted = to_string(origin->config().customer.static_routes.back().prefix);
    const nlohmann::json routes = office->show(now, "routes", {{"prefix", wanted}})["routes"];
    return !routes.empty() && routes[0]["paths"][0]["status"] != "filtered";
  }

  void judge_for(Duration duration) {
    for (const Time end = now + duration; now < end && !HasFailure(); run_for(20ms)) {
      for (Router* office : {west, east}) {
        if (now < judged_from_[office]) continue;
        SCOPED_TRACE(fmt::format("{} at {} ms, after{}", office->config().customer.name,
                                 (now - died_at) / 1ms, story_));
        EXPECT_TRUE(has_route(office, office == west ? east : west)) << "a live route is missing";
        EXPECT_TRUE(now < died_at + 120s || !has_route(office, west_annex));
      }
    }
  }

  void play_outage() {
    const auto fault = Fault(draw.below(3));
    const Duration outage = draw.below(14'000) * 1ms;
    std::vector<Router*> struck;
    story_ += fmt::format(" fault {} at {} ms for {} ms of", raw(fault), (now - died_at) / 1ms, outage / 1ms);
    for (Router* each : {borders[0], borders[1], borders[2], borders[3], west, east}) {
      if (draw.below(2) == 0) continue;
      struck.push_back(each);
      story_ += fmt::format(" {}/{}", each->config().site.name, each->config().customer.name);
      if (fault == Fault::resumed && !each->has_shadow()) give_shadow(each);
    }
    if (fault == Fault::cut_off) return cut_off(struck, outage);
    for (Router* each : struck) {
      if (!each->owner().summary().recovering) healthy_at_[each] = now;  // as its gate would date it
      each->crash();
      judged_from_[each] = now + outage + (fault == Fault::replaced ? kTimeToLearn : 0s);
    }
    judge_for(outage);
    for (Router* each : struck) {
      bgp::ToldPeers told{.clients = {as_client(east, outage)}};
      if (each->config().site.number == 0)
        told.clients = {as_client(west, outage), as_client(stranger), as_client(west_annex, now - died_at)};
      if (fault == Fault::resumed) {
        each->resume_shadow(now);
      } else {
        each->start_replacement(now, now - healthy_at_[each],
                                each->config().border() ? std::optional(told) : std::nullopt);
      }
    }
  }

  Random draw{GetParam()};
  Time died_at{};

 private:
  // Meanwhile a replacement's gate and routers have its last routes.
  static constexpr Duration kTimeToLearn = 20s;

  void cut_off(const std::vector<Router*>& struck, Duration outage) {
    cuts = [&](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      return packet && std::ranges::any_of(struck, [&](const Router* each) {
               const auto address = each->config().customer.identity.address;
               return packet->source.v4() == address || packet->destination.v4() == address;
             });
    };
    judge_for(outage);
    cuts = nullptr;
  }

  std::map<const Router*, Time> judged_from_;
  std::map<const Router*, Time> healthy_at_;
  std::string story_;
};

TEST_P(DrawnLosses, LeaveNoDeadRouteAndCostNoLiveOne) {
  died_at = now;
  west_annex->crash();
  for (int outage = 0; outage < 2; ++outage) {
    judge_for(draw.below(60'000) * 1ms);
    play_outage();
  }
  judge_for(150s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnLosses, testing::Range<uint64_t>(1, 101));
INSTANTIATE_TEST_SUITE_P(RareSeeds, DrawnLosses, testing::Values(182, 675, 773, 1496, 2394, 2512));

}  // namespace
}  // namespace perch::test
