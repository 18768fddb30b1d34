#pragma once

#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {

// Only a site that shows no VPN to other vendors' PEs lets a route target pass to a stranger.
inline void remove_reflectors(TestSite& site) {
  Json config = site_config();
  config.erase("reflectors");
  EXPECT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
}

}  // namespace perch::controller::test
