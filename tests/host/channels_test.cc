#include "host/channels.h"

#include <gtest/gtest.h>

#include "../node/wiretap.h"
#include "base/archive.h"

namespace perch::host {
namespace {

class TwoHosts : public testing::Test {
 protected:
  TwoHosts() {
    channels_.poll(network_.time);
    network_.messages.clear();
  }

  static Message about(uint32_t customer) { return {CustomerId{customer}, Unfollow{}}; }

  void run_for(Duration time) {
    const Time end = network_.time + time;
    for (Time at = channels_.poll(network_.time); at <= end; at = channels_.poll(at)) network_.time = at;
    network_.time = end;
  }

  // Zero stands for a ping.
  std::vector<uint32_t> customers_told_of() {
    std::vector<uint32_t> customers;
    for (const Buffer& bytes : network_.messages) customers.push_back(raw(load<Message>(bytes)->customer));
    return customers;
  }

  node::Wiretap network_;
  Channels channels_{Incarnation{1}, network_, [](runtime::StreamId) {}};
  runtime::StreamId stream_ = channels_.open({.incarnation = Incarnation{2}}, Lane::journal);
};

TEST_F(TwoHosts, OnlyAnIdleStreamIsPinged) {
  for (int i = 0; i < 4; ++i) {
    channels_.send(stream_, about(1));
    run_for(200ms);
  }
  EXPECT_EQ(customers_told_of(), (std::vector<uint32_t>{1, 1, 1, 1}));
  run_for(750ms);
  EXPECT_EQ(customers_told_of(), (std::vector<uint32_t>{1, 1, 1, 1, 0}));
}

}  // namespace
}  // namespace perch::host
