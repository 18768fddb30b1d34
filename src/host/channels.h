#pragma once

#include <functional>
#include <map>

#include "host/messages.h"
#include "runtime/node.h"

namespace perch::host {

// Copies have a stream of their own, so that no journal batch waits behind one.
enum class Lane : uint8_t { journal, copy };

// The streams between this host and others. All customers share them.
class Channels {
 public:
  using OnClosed = std::function<void(runtime::StreamId)>;

  Channels(Incarnation self, runtime::Network& network, OnClosed on_closed)
      : self_(self), network_(network), on_closed_(std::move(on_closed)) {}
  ~Channels();
  Channels(const Channels&) = delete;

  runtime::StreamId open(const ownership::Process& peer, Lane lane);
  void send(runtime::StreamId stream, const Message& message);
  [[nodiscard]] size_t backlog(runtime::StreamId stream) const { return network_.backlog(stream); }

  struct Received {
    Incarnation from{};
    Message message;  // points into the bytes
  };
  // Nothing for a message that concerns only the stream.
  std::optional<Received> receive(runtime::StreamId stream, Bytes bytes);

  void close(runtime::StreamId stream);
  void on_closed(runtime::StreamId stream);

  // Pings, and closes streams that have fallen silent.
  Time poll(Time now);

 private:
  struct Channel {
    Incarnation peer{};
    int silent_ticks = 0;  // ticks, not time, so that a stall of our own does not count
  };

  Incarnation self_;
  runtime::Network& network_;
  OnClosed on_closed_;
  std::map<runtime::StreamId, Channel> channels_;
  std::map<std::pair<Incarnation, Lane>, runtime::StreamId> opened_;
  Buffer scratch_;
  Time tick_at_{};
};

}  // namespace perch::host
