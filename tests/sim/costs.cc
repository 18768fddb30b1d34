#include "costs.h"

namespace perch::sim {
namespace {

constexpr Duration kDatagram = 2200ns;
constexpr Duration kDatagramInRun = 100ns;  // after one of its size for the same peer (UDP GSO and GRO)
constexpr Duration kKilobyte = 135ns;

}  // namespace

Duration socket_cost(std::span<const Datagram> datagrams) {
  Duration cost{};
  const Datagram* last = nullptr;
  for (const Datagram& datagram : datagrams) {
    const bool is_in_run =
        last != nullptr && last->peer == datagram.peer && last->bytes.size() == datagram.bytes.size();
    cost += (is_in_run ? kDatagramInRun : kDatagram) + kKilobyte * std::ssize(datagram.bytes) / 1000;
    last = &datagram;
  }
  return cost;
}

}  // namespace perch::sim
