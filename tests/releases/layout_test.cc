// Every tagged field that passes between releases, or is stored, keeps its place and its kind.

#include "layout.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "config/document.h"
#include "controller/store/records.h"
#include "fib/stream.h"
#include "golden_file.h"
#include "host/messages.h"
#include "net/vpn.h"
#include "proto/control.pb.h"
#include "routing/copy_format.h"
#include "sandbox/control_plane.h"

namespace perch::test {
namespace {

void add_sandbox(Layout& layout) {
  const auto config = std::make_shared<const config::Packed>(Vpn::provider_edge(0, {}));
  layout.add("sandbox", sandbox::ControlPlane(config, {}, 0));
  layout.add("border", border::Border(config, 0));
  layout.add<border::Border::Bulk>("border-slice");
  layout.add<forwarding::Meters>("meters");
  layout.add<forwarding::WaitingPacket>("waiting-packet");
  layout.add<routing::Ledger>("table-ledger");
  layout.add<routing::PeerSettings>("table-peer-settings");
  layout.add<routing::Source>("table-source");
  layout.add<routing::Edit>("table-edit");
  layout.add<routing::FeedsRecord>("table-feeds");
}

void add_records(Layout& layout) {
  const controller::Stored stored;
  layout.add("etcd-catalog", stored.catalog);
  layout.add("etcd-fenced", stored.fenced);
  layout.add("etcd-totals", stored.totals);
  layout.add("etcd-outages", stored.outages);
  layout.add("etcd-customers", stored.customers);
  layout.add("etcd-terms", stored.terms);
  layout.add("etcd-vacated", stored.vacated);
  layout.add("etcd-nodes", stored.nodes);
  layout.add("etcd-drains", stored.drains);
  layout.add("etcd-tokens", stored.tokens);
  layout.add("etcd-audit", stored.audit);
  layout.add("etcd-revisions", stored.revisions);
  layout.add("etcd-deleted", stored.deleted);
  layout.add("etcd-deletions-since", stored.deletions_since);
  layout.add("etcd-trial-left-ms", stored.trial_left_ms);
  layout.add("etcd-trials", stored.trials);
  layout.add("etcd-receipts", stored.receipts);
  layout.add("etcd-forgotten-ticket", stored.forgotten_ticket);
  layout.add("etcd-patch", stored.patch);
  layout.add("etcd-patch-targets", stored.patch_targets);
  layout.add("etcd-answered-switches", stored.answered_switches);
  layout.add("etcd-era", stored.era);
  layout.add<controller::LeaderRecord>("etcd-leader");
  layout.add<controller::UndoRecord>("etcd-undo");
}

void add_protocol(const google::protobuf::Descriptor& root, std::set<std::string>& lines) {
  std::vector<std::pair<std::string, const google::protobuf::Descriptor*>> unlisted{{root.name(), &root}};
  while (!unlisted.empty()) {
    const auto [path, message] = unlisted.back();
    unlisted.pop_back();
    for (int index = 0; index < message->field_count(); ++index) {
      const google::protobuf::FieldDescriptor& field = *message->field(index);
      const std::string inner =
          fmt::format("{}.{}{}", path, field.number(), field.is_repeated() ? ".[]" : "");
      lines.insert(fmt::format("{} {}", inner, field.type_name()));
      if (field.message_type() != nullptr) unlisted.emplace_back(inner, field.message_type());
    }
  }
}

std::set<std::string> present_layout() {
  Layout layout;
  add_sandbox(layout);
  layout.add<config::Router>("config");
  layout.add<config::Hold>("hold");
  layout.add<ownership::Signal>("signal");
  layout.add<host::Message>("host-message");
  layout.add<fib::Message>("fib-message");
  layout.add<fib::Update>("fib-update");
  add_records(layout);
  std::set<std::string> lines = layout.lines();
  add_protocol(*proto::FromNode::descriptor(), lines);
  add_protocol(*proto::FromController::descriptor(), lines);
  return lines;
}

std::vector<std::string> only_in(const std::set<std::string>& one, const std::set<std::string>& other) {
  std::vector<std::string> lines;
  std::ranges::set_difference(one, other, std::back_inserter(lines));
  return lines;
}

TEST(Layout, OnlyGainsFields) {
  const std::set<std::string> present = present_layout();
  const std::string text = fmt::format("{}\n", fmt::join(present, "\n"));
  const Buffer file = golden_file("layout.txt", [&] { return copy_of(bytes_of(text)); });
  const std::set<std::string> filed = absl::StrSplit(std::string(text_of(file)), '\n', absl::SkipEmpty());

  ASSERT_THAT(only_in(filed, present), testing::IsEmpty())
      << "these have moved, changed or gone: " << kAdvice;
  if (may_write_golden_files()) {
    std::ofstream(golden_path("layout.txt")) << text;
  } else {
    EXPECT_THAT(only_in(present, filed), testing::IsEmpty())
        << "read docs/releases.md, and run scripts/golden";
  }
}

TEST(Layout, ShowsAFieldThatHasMovedWithinAnEmptyList) {
  struct Earlier {
    Time since;
    bool is_up = false;
  };
  struct Later {
    Time since;
    uint32_t flaps = 0;
    bool is_up = false;
  };
  Layout earlier;
  Layout later;
  earlier.add<std::vector<Earlier>>("peers");
  later.add<std::vector<Later>>("peers");
  EXPECT_THAT(only_in(earlier.lines(), later.lines()), testing::ElementsAre("peers.[].2 bool"));
}

}  // namespace
}  // namespace perch::test
