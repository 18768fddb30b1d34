#include "daemon/crash_guard.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "../node/gate_and_host.h"
#include "host/suspect.h"

namespace perch::daemon {
namespace {

using host::Suspect;
using node::GateAndHost;
using testing::ExitedWithCode;

struct DyingHost final : runtime::Node {
  void on_message(runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  void on_closed(runtime::StreamId /*stream*/, runtime::CloseReason /*reason*/) override {}
  Time poll() override { return kNever; }
  void blame(CustomerId /*customer*/) override { last_words(); }

  void (*last_words)() = nullptr;
};

// The guard starts the process again, which then comes back here and exits with the number of the culprit.
void blame_for(
    void (*work)(), void (*last_words)() = [] {}) {
  if (const auto crash = take_previous_crash()) _exit(static_cast<int>(raw(crash->customer)));
  DyingHost host;
  host.last_words = last_words;
  guard_against_crashes(host, Incarnation{1}, {});
  work();
}

class CrashGuardDeathTest : public testing::Test {
 protected:
  CrashGuardDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

// The bundle's second frame lies in memory that cannot be read.
void send_packet_of_death() {
  GateAndHost pair(/*host_owns=*/true);
  for (int round = 0; round < 300; ++round) pair.run_round();

  constexpr size_t kFrameBytes = 100;
  Buffer records(2 * (wire::RecordHeader::kBytes + kFrameBytes));
  Writer out(records);
  for (const CustomerId customer : {CustomerId{7}, GateAndHost::kCustomer})
    wire::write(out, {wire::RecordKind::frame, customer, Epoch{2}, {Vni{2}}}, kFrameBytes);
  const Buffer bundle = pair.host.bundle_from(GateAndHost::kGate.incarnation, records);

  const auto page = static_cast<size_t>(getpagesize());
  auto* memory = static_cast<uint8_t*>(
      mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  uint8_t* start = memory + page + kFrameBytes - bundle.size();
  std::ranges::copy(bundle, start);
  mprotect(memory + page, page, PROT_NONE);
  pair.host.deliver({start, bundle.size()});
}

TEST_F(CrashGuardDeathTest, APacketThatCrashesTheHostIsBlamedOnItsCustomer) {
  EXPECT_EXIT(blame_for(send_packet_of_death), ExitedWithCode(raw(GateAndHost::kCustomer)), "");
}

void hang_among_three_customers() {
  for (const uint32_t customer : {1, 2, 3}) {
    const Suspect suspect(CustomerId{customer});
    for (volatile bool spin = customer == 2; spin;) {
    }
  }
}

TEST_F(CrashGuardDeathTest, AHangInWorkForSeveralCustomersIsBlamedOnTheOneThatCausedIt) {
  EXPECT_EXIT(blame_for(hang_among_three_customers), ExitedWithCode(2), "");
}

void crash_after_a_nested_call() {
  const Suspect outer(CustomerId{5});
  { const Suspect inner(CustomerId{5}); }
  abort();
}

TEST_F(CrashGuardDeathTest, ACustomerIsStillBlamedAfterANestedCallHasReturned) {
  EXPECT_EXIT(blame_for(crash_after_a_nested_call), ExitedWithCode(5), "");
}

void be_aborted_by_another_process() {
  const Suspect suspect(CustomerId{5});
  const pid_t self = getpid();
  if (fork() == 0) _exit(kill(self, SIGABRT));
  sleep(60);
}

TEST_F(CrashGuardDeathTest, ASignalFromAnotherProcessIsBlamedOnNobody) {
  EXPECT_EXIT(blame_for(be_aborted_by_another_process), testing::KilledBySignal(SIGABRT), "");
}

TEST_F(CrashGuardDeathTest, LastWordsThatCrashOrBlockDoNotLoseTheBlame) {
  EXPECT_EXIT(blame_for(crash_after_a_nested_call, [] { abort(); }), ExitedWithCode(5), "");
  EXPECT_EXIT(blame_for(crash_after_a_nested_call, [] { sleep(60); }), ExitedWithCode(5), "");
}

}  // namespace
}  // namespace perch::daemon
