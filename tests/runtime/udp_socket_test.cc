#include "runtime/udp_socket.h"

#include <thread>

#include <gmock/gmock.h>

#include "../loopback.h"

namespace perch::runtime {
namespace {

std::unique_ptr<UdpSocket> open_socket(size_t buffer_bytes = 1 << 20) {
  return *UdpSocket::open({test::own_address(), 0}, buffer_bytes);
}

std::vector<std::string> drain(UdpSocket& socket) {
  std::vector<std::string> texts;
  do {
    for (const Datagram& datagram : socket.receive()) texts.emplace_back(text_of(datagram.bytes));
  } while (!socket.drained());
  return texts;
}

TEST(UdpSocket, CarriesSeveralBatchesAndTheLargestDatagram) {
  const auto sender = open_socket();
  const auto receiver = open_socket();
  std::vector<std::string> texts{std::string(65'507, 'x')};
  for (int i = 0; i < 150; ++i) texts.push_back(std::to_string(i));
  std::vector<Datagram> datagrams;
  for (const std::string& text : texts) datagrams.push_back({receiver->local(), bytes_of(text)});

  EXPECT_EQ(sender->send(datagrams), texts.size());
  EXPECT_THAT(drain(*receiver), testing::UnorderedElementsAreArray(texts));
}

// Runs of one size go to the kernel together. With checksums off it refuses them, as it does on some devices.
TEST(UdpSocket, KeepsTheBordersAndOrderOfRunsWhetherOrNotTheKernelTakesThem) {
  for (const int no_checksums : {0, 1}) {
    const auto sender = open_socket();
    const auto receiver = open_socket();
    ASSERT_EQ(setsockopt(sender->fd(), SOL_SOCKET, SO_NO_CHECK, &no_checksums, sizeof no_checksums), 0);
    std::vector<std::string> texts;
    for (const size_t size : {900, 900, 900, 20, 20, 0, 20, 901, 900, 900})
      texts.emplace_back(size, 'a' + texts.size());
    texts.insert(texts.end(), 9, std::string(9000, 'z'));
    std::vector<Datagram> datagrams;
    for (const std::string& text : texts) datagrams.push_back({receiver->local(), bytes_of(text)});

    EXPECT_EQ(sender->send(datagrams), texts.size());
    EXPECT_EQ(drain(*receiver), texts);
  }
}

TEST(UdpSocket, SaysHowLongADatagramWaited) {
  const auto socket = open_socket();
  socket->time_arrivals();
  // The kernel turns its stamps on in the background, and until then stamps a datagram when it is read.
  Duration waited{};
  for (int attempt = 0; attempt < 500 && waited < 5ms; ++attempt) {
    socket->send(std::array{Datagram{socket->local(), bytes_of("a")}});
    std::this_thread::sleep_for(10ms);
    if (!socket->receive().empty()) waited = socket->waited(0);
  }
  EXPECT_GE(waited, 5ms);
}

TEST(UdpSocket, ADatagramThatCannotBeSentCostsTheOthersNothing) {
  const auto sender = open_socket();
  const auto receiver = open_socket();
  const Endpoint nowhere{test::own_address(), 0};
  const std::vector<Datagram> datagrams{{nowhere, bytes_of("a")},
                                        {receiver->local(), bytes_of("b")},
                                        {nowhere, bytes_of("c")},
                                        {receiver->local(), bytes_of("d")}};

  EXPECT_EQ(sender->send(datagrams), 2);
  EXPECT_EQ(sender->send_drops(), 2);
  EXPECT_THAT(drain(*receiver), testing::UnorderedElementsAre("b", "d"));
}

TEST(UdpSocket, CountsWhatTheKernelHadNoRoomFor) {
  const auto sender = open_socket();
  const auto receiver = open_socket(8'000);
  const Buffer flood(200);
  std::vector<Datagram> datagrams;  // each longer than the last, as a run would be dropped and counted as one
  for (size_t size = 1; size <= flood.size(); ++size)
    datagrams.push_back({receiver->local(), Bytes(flood).first(size)});
  sender->send(datagrams);

  EXPECT_GT(receiver->receive_drops(), 0);
  EXPECT_EQ(drain(*receiver).size() + receiver->receive_drops(), datagrams.size());
}

}  // namespace
}  // namespace perch::runtime
