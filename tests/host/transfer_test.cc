#include "host/transfer.h"

#include <gtest/gtest.h>

#include "../node/wiretap.h"

namespace perch::host {
namespace {

TEST(Download, ThatIsGivenUpLeavesItsTableToBeFreedBetweenPackets) {
  node::Wiretap network;
  const node::Settings settings;
  node::Fabric fabric(settings.self, settings.bundle_bytes, network, nullptr);
  Channels channels(settings.self.incarnation, network, [](runtime::StreamId) {});
  Surroundings host{network,  fabric,          channels,        kFormats.newest,
                    kFormats, Pacer(settings), Pacer(settings), Room(settings)};

  std::optional<Download> download(std::in_place, CustomerId{1}, ownership::Process{}, host);
  download.reset();
  EXPECT_FALSE(host.scrapyard.empty());
  for (int slices = 0; slices < 10; ++slices) host.scrapyard.free_slice();
  EXPECT_TRUE(host.scrapyard.empty());
}

}  // namespace
}  // namespace perch::host
