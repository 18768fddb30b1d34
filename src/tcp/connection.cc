#include "tcp/connection.h"

#include "base/check.h"

namespace perch::tcp {
namespace {

constexpr Duration kLinger = 10s;

}  // namespace

std::string_view to_string(State state) {
  constexpr std::array kNames{"closed",   "syn-sent",   "syn-received", "established", "close-wait",
                              "last-ack", "fin-wait-1", "fin-wait-2",   "closing",     "time-wait"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view to_string(Failure failure) {
  constexpr std::array kNames{"connection closed", "connection refused", "connection reset by peer",
                              "connection timed out", "connection aborted"};
  return kNames.at(static_cast<size_t>(failure));
}

Connection::Connection(const Tuple& tuple, Sequence initial, const Settings& settings, State state)
    : sender_(initial + 1, settings.send_buffer_bytes),
      receiver_(settings.receive_buffer_bytes),
      md5_key_(settings.md5_key.empty() ? nullptr : std::make_unique<std::string>(settings.md5_key)),
      tuple_(tuple),
      mss_(settings.mss),
      state_(state),
      syn_due_(true) {
  PERCH_CHECK(std::max(settings.send_buffer_bytes, settings.receive_buffer_bytes) <= kMaxBufferBytes);
}

Connection Connection::connect(const Tuple& tuple, Sequence initial, const Settings& settings) {
  return {tuple, initial, settings, State::syn_sent};
}

std::optional<Connection> Connection::accept(const Segment& syn, Sequence initial, const Settings& settings) {
  if (!syn.opens() || !syn.signed_with(settings.md5_key)) return std::nullopt;
  Connection connection(syn.tuple, initial, settings, State::syn_received);
  connection.synchronise(syn.header);
  return connection;
}

void Connection::write(Bytes bytes) {
  if (may_write()) sender_.write(bytes);
}

void Connection::close(Time now) {
  if (opening()) return end(Failure::aborted);
  if (!connected()) return;
  state_ = state_ == State::established ? State::fin_wait_1 : State::last_ack;
  state_deadline_ = now + kLinger;
  sender_.finish();
}

void Connection::abort(SegmentSink& out) {
  if (closed()) return;
  out.set_detours(detours_);
  if (state_ != State::syn_sent && state_ != State::time_wait) send_reset(sender_.next(), out);
  end(Failure::aborted);
}

void Connection::retransmit_now() {
  if (opening()) {
    sender_.round_trip().forget_back_off();
    syn_due_ = true;
  } else if (!closed()) {
    sender_.retransmit_now();
    owe_ack();
  }
}

void Connection::end(Failure failure) {
  failure_ = state_ == State::time_wait ? Failure::none : failure;
  state_ = State::closed;
  sender_.discard();
}

}  // namespace perch::tcp
