#include "receive_queue.h"

#include "classic_bpf.h"
#include "costs.h"

namespace perch::sim {

void ReceiveQueue::push(Endpoint from, Buffer datagram, uint8_t traffic_class) {
  if (queued_bytes_ + datagram.size() > buffer_bytes_) {
    ++drops_;
    return;
  }
  queued_bytes_ += datagram.size();
  arrivals_.push_back({from, std::move(datagram), reader_.now(), traffic_class});
  if (traffic_class != runtime::kUnhurried) reader_.note_event();
}

size_t ReceiveQueue::choose_socket(Bytes datagram) const {
  return sorter_.empty() ? 0 : run_bpf(sorter_, datagram);
}

bool ReceiveQueue::sort_with(const runtime::BpfProgram& sorter) {
  sorter_ = sorter.assemble();
  return true;
}

std::span<const Datagram> ReceiveQueue::receive() {
  batch_.clear();
  received_.clear();
  size_t bytes = 0;
  while (!arrivals_.empty() && batch_.size() < runtime::UdpSocket::kBatch && bytes < batch_bytes_) {
    const Arrival& arrival = batch_.emplace_back(std::move(arrivals_.front()));
    arrivals_.pop_front();
    received_.push_back({arrival.from, arrival.bytes, arrival.traffic_class});
    bytes += arrival.bytes.size();
  }
  queued_bytes_ -= bytes;
  drained_ = arrivals_.empty();
  reader_.charge(socket_cost(received_));
  received_at_ = reader_.now();
  return received_;
}

}  // namespace perch::sim
