#pragma once

#include <functional>
#include <map>
#include <set>

#include "host/messages.h"
#include "runtime/node.h"

namespace perch::host {

// Copies have a stream of their own, so that no journal batch waits behind one.
enum class Lane : uint8_t { journal, copy };

// The streams between this host and others. All customers share them.
class Channels {
 public:
  using OnClosed = std::function<void(runtime::StreamId)>;

  Channels(Incarnation self, runtime::Network& network, OnClosed on_closed, std::string build = {})
      : self_(self), build_(std::move(build)), network_(network), on_closed_(std::move(on_closed)) {}
  ~Channels();
  Channels(const Channels&) = delete;

  runtime::StreamId open(const ownership::Process& peer, Lane lane);
  // A message that is not hurried wakes nobody, and is read by the peer's next beat. All keep their order.
  void send(runtime::StreamId stream, const Message& message, bool is_hurried = true);
  [[nodiscard]] size_t backlog(runtime::StreamId stream) const { return network_.backlog(stream); }

  // Whom the stream's Open has named, which may be a lie.
  [[nodiscard]] std::optional<Incarnation> peer_on(runtime::StreamId stream) const;

  // Only for a stream that the peer has opened.
  [[nodiscard]] bool is_from_other_build(runtime::StreamId stream) const;

  struct Received {
    Incarnation from{};
    Message message;  // points into the bytes
  };
  // Nothing for a message that concerns only the stream.
  std::optional<Received> receive(runtime::StreamId stream, Bytes bytes);

  void close(runtime::StreamId stream);
  // Unless the peer has proved to be at another address.
  [[nodiscard]] bool may_be_from(runtime::StreamId stream, Ipv4Address address) const {
    const security::Identity* peer = network_.identity(stream);
    return peer == nullptr || peer->address == address;
  }

  void on_closed(runtime::StreamId stream);

  // Two hosts are partners if one is to be the shadow of the other. They ping each other often, so
  // that a cut between them shows within half a second even while their customers are quiet.
  void set_partners(std::set<Incarnation> partners);
  void tick_with(Time first) { tick_at_ = first; }
  [[nodiscard]] bool is_tick_due(Time now) const { return now >= tick_at_; }
  [[nodiscard]] std::map<Incarnation, Duration> silent_partners() const;

  // For how long a partner has surely been out of reach. Zero for any other host.
  [[nodiscard]] Duration unreached_for(Incarnation partner) const;

  // These count as partners too, and a stream to each is kept open.
  void set_trials(std::vector<ownership::Process> hosts);

  // The hosts that have lately spoken on a stream, and whether one has done so for the first time.
  [[nodiscard]] std::set<Incarnation> reached() const;
  bool take_first_answer() { return std::exchange(has_first_answer_, false); }

  // Pings, and closes streams that have fallen silent.
  Time poll(Time now);

 private:
  struct Channel {
    Incarnation peer{};
    bool is_from_other_build = false;
    int silent_ticks = 0;  // ticks, not time, so that a stall of our own does not count
    int idle_ticks = 0;    // since we last sent
    bool has_answered = false;
  };

  void tick();

  Incarnation self_;
  std::string build_;
  runtime::Network& network_;
  OnClosed on_closed_;
  std::map<runtime::StreamId, Channel> channels_;
  std::map<std::pair<Incarnation, Lane>, runtime::StreamId> opened_;
  std::map<Incarnation, int> partners_;  // the ticks since each was heard, with or without a stream
  std::vector<ownership::Process> trials_;
  bool has_first_answer_ = false;
  Time tick_at_{};
};

}  // namespace perch::host
