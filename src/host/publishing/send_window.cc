#include "host/publishing/send_window.h"

#include "base/archive.h"

namespace perch::host {
namespace {

// So the tables of 80 hosts fit into the socket of an I/O node that has just started.
constexpr size_t kLinkWindowChunks = 2 * fib::kWindowChunks;

}  // namespace

void SendWindow::offer(Time now, const fib::Offer& offer) {
  close();
  stream_ = links_.last_stream = fib::StreamNumber{raw(links_.last_stream) + 1};
  offer_ = offer;
  transmit(save(fib::Message{stream_, offer}));
  restart_timer(now);
}

void SendWindow::close() {
  drop_first(sent_.size());
  stream_ = {};
  offer_.reset();
  acknowledged_ = {};
}

bool SendWindow::has_room() const {
  return empty() ||
         (sent_.size() < fib::kWindowChunks && links_.unacknowledged.at(node()) < kLinkWindowChunks);
}

void SendWindow::send(Time now, fib::Chunk chunk, uint64_t through) {
  if (empty()) restart_timer(now);
  offer_.reset();
  chunk.sequence = acknowledged_.applied + sent_.size() + 1;
  const Receipt receipt{through, chunk.state.is_synchronous, now};
  sent_.push_back({save(fib::Message{stream_, std::move(chunk)}), receipt});
  ++links_.unacknowledged[node()];
  transmit(sent_.back().message);
}

std::optional<SendWindow::Receipt> SendWindow::on_ack(Time now, const fib::Ack& ack) {
  if (ack.applied < acknowledged_.applied || ack.applied - acknowledged_.applied > sent_.size())
    return std::nullopt;
  const size_t chunks = ack.applied - acknowledged_.applied;
  acknowledged_ = ack;
  if (chunks == 0) return std::nullopt;
  drop_first(chunks - 1);
  const Receipt receipt = sent_.front().receipt;
  drop_first(1);
  restart_timer(now);
  return receipt;
}

// The first chunk is repeated even if it has arrived, since the word that it has been applied may be lost.
Time SendWindow::retransmit(Time now) {
  if (!offer_ && empty()) return kNever;
  if (now < retransmit_at_) return retransmit_at_;
  timeout_ = std::min<Duration>(2 * timeout_, ownership::kRepeat);
  retransmit_at_ = now + fabric_.stretched(timeout_);
  if (fabric_.liveness(node()) >= ownership::Liveness::down) return retransmit_at_;
  if (offer_) transmit(save(fib::Message{stream_, *offer_}));
  uint32_t arrived = acknowledged_.waiting & ~1U;
  for (const Sent& chunk : sent_) {
    if ((arrived & 1) == 0) transmit(chunk.message);
    arrived >>= 1;
    // A node that has stalled finds the first copies in its socket.
    if (!fabric_.is_prompt(now, *node_)) break;
  }
  return retransmit_at_;
}

bool SendWindow::has_synchronous_chunk() const {
  return std::ranges::any_of(sent_, [](const Sent& chunk) { return chunk.receipt.is_synchronous; });
}

void SendWindow::transmit(Bytes message) {
  Writer(fabric_.add(*node_, {wire::RecordKind::table, customer_, epoch_}, message.size())).bytes(message);
}

void SendWindow::restart_timer(Time now) {
  // Where datagrams are dear, a chunk and its answer each wait for their sender's beat and their reader's.
  timeout_ = fabric_.are_datagrams_dear() ? ownership::kRepeat : ownership::kHeartbeat;
  retransmit_at_ = now + fabric_.stretched(timeout_);
}

void SendWindow::drop_first(size_t chunks) {
  if (chunks == 0) return;
  sent_.erase(sent_.begin(), std::next(sent_.begin(), static_cast<ptrdiff_t>(chunks)));
  const auto link = links_.unacknowledged.find(node());
  link->second -= chunks;
  if (link->second == 0) links_.unacknowledged.erase(link);
}

}  // namespace perch::host
