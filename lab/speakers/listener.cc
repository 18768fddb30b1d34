#include "lab/speakers/listener.h"

#include "lab/speakers/messages.h"

namespace perch::lab {
namespace {

constexpr Duration kLongestDelay = 1s;  // of a segment in the network

bool has_notification(Bytes payload) {
  for (; payload.size() >= kBgpHeaderBytes; payload = payload.subspan(1)) {
    if (payload[kBgpHeaderBytes - 1] == raw(MessageType::notification) && payload[0] == 0xff &&
        next_message(payload))
      return true;
  }
  return false;
}

bool belongs_to(const tcp::Connection& connection, const tcp::Segment& segment) {
  return !connection.closed() && connection.tuple() == segment.tuple;
}

}  // namespace

std::optional<std::string> Listener::on_segment(Time now, const tcp::Segment& segment, bool accepting) {
  if (belongs_to(current_.connection, segment)) return deliver(now, segment, current_);
  if (caller_ && belongs_to(caller_->connection, segment)) return deliver(now, segment, *caller_);
  if (accepting && segment.opens() && segment.tuple.local_port == kBgpPort) {
    accept(segment);
    return std::nullopt;
  }
  const bool on_replaced = replaced_ && belongs_to(replaced_->connection, segment);
  if (on_replaced) replaced_->note_end_of(segment);
  const bool alive = on_replaced && shows_life(*replaced_, segment);
  // It may only have been delayed. A reset would silence a second owner unnoticed, so let it say that again.
  if (alive && now < replaced_at_ + kLongestDelay) return std::nullopt;
  tcp::refuse(segment, md5_key_, link_);
  if (!alive) return std::nullopt;
  replaced_.reset();
  return fmt::format("the connection from port {} went on speaking after another had replaced it",
                     segment.tuple.remote_port);
}

// One owner may close a connection and open the next while it still retransmits the old one's last bytes. But
// those end in a NOTIFICATION or a FIN. A segment that is new and not full is the end of what its sender has
// to say; if that is neither, the sender still believes in its session.
bool Listener::shows_life(const Call& call, const tcp::Segment& segment) const {
  return !call.ended && call.audit.is_new(segment.header.sequence, segment.payload) &&
         segment.payload.size() < mss_ / 2;
}

void Listener::Call::note_end_of(const tcp::Segment& segment) {
  ended = ended || segment.header.has(tcp::kFin) || has_notification(segment.payload);
}

std::optional<std::string> Listener::deliver(Time now, const tcp::Segment& segment, Call& call) {
  call.ended = call.ended || segment.header.has(tcp::kFin);
  const bool consistent = call.audit.add(segment.header.sequence, segment.payload);
  call.connection.on_segment(now, segment);
  call.audit.skip_to(call.read + static_cast<uint32_t>(call.connection.readable().size()));
  if (consistent) return std::nullopt;
  return fmt::format("the bytes at sequence number {} differ from those sent there before",
                     segment.header.sequence.value);
}

void Listener::accept(const tcp::Segment& syn) {
  const tcp::Sequence initial{static_cast<uint32_t>(random_.next())};
  auto connection = tcp::Connection::accept(syn, initial, {.mss = mss_, .md5_key = md5_key_});
  if (!connection) return;
  const tcp::Sequence first = syn.header.sequence + 1;
  caller_ = std::make_unique<Call>(Call{std::move(*connection), StreamAudit(first), first});
}

void Listener::answer_caller(Time now, bool ends_session) {
  replaced_at_ = now;
  replaced_ = ends_session ? std::make_unique<Call>(std::move(current_)) : nullptr;
  current_ = std::move(*std::exchange(caller_, nullptr));
}

void Listener::refuse_caller() { std::exchange(caller_, nullptr)->connection.abort(link_); }

void Listener::consume(size_t bytes) {
  current_.connection.consume(bytes);
  current_.read = current_.read + static_cast<uint32_t>(bytes);
}

void Listener::hang_up(Time now) {
  if (!current_.connection.closed()) {
    current_.connection.close(now);
    current_.connection.poll(now, link_);
  }
  current_ = Call{};
}

void Listener::poll(Time now) {
  if (now >= current_.connection.next_deadline()) current_.connection.poll(now, link_);
  if (!caller_) return;
  caller_->connection.poll(now, link_);
  if (caller_->connection.closed()) caller_.reset();
}

Time Listener::next_deadline() const {
  return std::min(current_.connection.next_deadline(),
                  caller_ ? caller_->connection.next_deadline() : kNever);
}

}  // namespace perch::lab
