#include "config/asbrs.h"

#include <gmock/gmock.h>

#include "base/archive.h"
#include "config/document.h"
#include "config/text.h"

namespace perch::config {
namespace {

using testing::HasSubstr;

Result<Document, Problem> site_with(std::string_view peers) {
  return parse_document(fmt::format(R"(
site:
  name: ams
  asn: 64500
  core: {{vni: 100, switches: [192.0.2.40], subnet: 100.64.0.0/16, sandbox_addresses: 100.64.128.0/17, gateways: [100.64.0.1]}}
  borders:
    internet_targets: {{table: "64500:901", defaults: "64500:902", customers: "64500:903"}}
    peers: [{}])",
                                    peers));
}

std::string asbr_with(std::string_view keys, std::string_view address = "100.64.0.2") {
  return fmt::format("{{address: {}, role: asbr, {}}}", address, keys);
}

constexpr std::string_view kSound = R"(asn: 64600, targets: ["64600:1-9"])";

TEST(TargetRanges, ArePrintedAsTheyAreWritten) {
  for (const char* text :
       {"64600:9", "64600:1-4294967295", "64600:*", "192.0.2.1:*", "4200000000:7-9", "64600L:*"})
    EXPECT_EQ(to_string(parse_target_range(text).value()), text);
  for (const char* text :
       {"*", "*:9", "64600:", "64600:9-", "64600:-9", "64600:9-8", "192.0.2.1:1-65536", "64600:1-*"})
    EXPECT_EQ(parse_target_range(text), std::nullopt) << text;
}

TEST(Asbrs, AreRefusedWithTheCause) {
  for (const auto& [peers, cause] : std::vector<std::pair<std::string, const char*>>{
           {asbr_with(kSound, "10.0.0.1"), "is not on the core subnet"},
           {asbr_with(R"(targets: ["1:1"])"), "asn: is needed"},
           {asbr_with(R"(asn: 64500, targets: ["1:1"])"), "is the site's own"},
           {asbr_with("asn: 64600"), "targets: must name"},
           {asbr_with(R"(asn: 64600, targets: ["64500:*"])"), "covers target:64500:901"},
           {asbr_with(R"(asn: 64600, targets: ["192.0.0.8:*"])"), "covers target:192.0.0.8:1"},
           {asbr_with(fmt::format("{}, border: a", kSound)), "every border peers with it"},
           {asbr_with(fmt::format("{}, vpns: all", kSound)), "applies only to a reflector"},
           {asbr_with(kSound) + ", " + asbr_with(kSound, "100.64.32.2"), "the same last 13 bits"},
           {"{address: 100.64.0.2, asn: 64600}", "applies only to a peer with `role: asbr`"}}) {
    const auto document = site_with(peers);
    ASSERT_FALSE(document) << peers;
    EXPECT_THAT(to_string(document.error()), HasSubstr(cause));
  }
}

TEST(Asbrs, NeedTheNewFormat) {
  EXPECT_EQ(format_needed(*site_with(asbr_with(kSound))->site), kAsbrFormat);
  EXPECT_EQ(format_needed(*site_with("{address: 100.64.0.2}")->site), kTenantFormat);
}

TEST(Asbrs, AreOpenToAnExternalCustomerInTheDirectionsOfItsTargets) {
  const auto target = [](const char* text) { return parse_target_range(text)->first; };
  Router router{.site = *site_with(asbr_with(kSound))->site};
  const auto ways = [&] {
    return std::pair(asbrs_that_may_send(router).size(), asbrs_that_may_receive(router).size());
  };
  Vpn& vpn =
      router.customer.vpn = {.import_targets = {target("64600:9")}, .export_targets = {target("64600:10")}};
  EXPECT_THAT(ways(), testing::Pair(0, 0));
  vpn.external = true;
  EXPECT_THAT(ways(), testing::Pair(0, 1));
  std::swap(vpn.import_targets, vpn.export_targets);
  EXPECT_THAT(ways(), testing::Pair(1, 0));
  router.site.borders->peers[0].shutdown = true;
  EXPECT_THAT(ways(), testing::Pair(0, 0));
}

}  // namespace
}  // namespace perch::config
