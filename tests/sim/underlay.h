#pragma once

// The simulated network: datagrams that are lost, repeated, delayed and reordered, streams that stall while
// their path is cut, and machines that refuse a connection when nothing listens.

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/random.h"
#include "runtime/node.h"
#include "timeline.h"

namespace perch::sim {

// What is plugged in at an address.
class Station {
 public:
  virtual ~Station() = default;

  enum class Presence : uint8_t { listening, refusing, absent };
  [[nodiscard]] virtual Presence presence() const = 0;

  virtual void receive(Endpoint from, uint16_t port, Buffer datagram) = 0;
  virtual void receive(runtime::StreamId stream, Buffer message) = 0;
  virtual void receive_unhurried(Endpoint from, uint16_t port, Buffer datagram) {
    receive(from, port, std::move(datagram));
  }
  virtual void receive_unhurried(runtime::StreamId stream, Buffer message) {
    receive(stream, std::move(message));
  }
  virtual void receive_close(runtime::StreamId stream, runtime::CloseReason reason) = 0;
};

// What befalls all that one address sends and receives.
struct Weather {
  double loss = 0;
  double duplication = 0;
  Duration jitter{};
};

class Underlay {
 public:
  Underlay(Timeline& timeline, uint64_t seed) : timeline_(timeline), random_{seed} {}

  void plug(Ipv4Address address, Station& station) { stations_[address].station = &station; }
  void set_weather(Ipv4Address address, Weather weather) { stations_[address].weather = weather; }

  void set_delay(Ipv4Address from, Ipv4Address to, Duration delay) { delays_[{from, to}] = delay; }

  // Nothing passes a cut. One that `rejects` also refuses connections, whatever is behind it.
  enum class Cut : uint8_t { drops, rejects };

  // Cuts nest.
  void cut(Ipv4Address from, Ipv4Address to, Cut kind = Cut::drops);
  void mend(Ipv4Address from, Ipv4Address to, Cut kind = Cut::drops);
  [[nodiscard]] bool is_cut(Ipv4Address from, Ipv4Address to) const { return cuts_.contains({from, to}); }
  [[nodiscard]] std::optional<Time> cut_since(Ipv4Address from, Ipv4Address to) const;

  // Datagrams for which the filter returns true are dropped.
  using Filter = std::function<bool(Ipv4Address from, const Datagram&)>;
  void set_filter(Filter drops) { drops_ = std::move(drops); }

  void send(Endpoint from, const Datagram& datagram);

  runtime::StreamId connect(Ipv4Address from, Ipv4Address to);
  void send(runtime::StreamId stream, Bytes message, bool is_hurried = true);
  void close(runtime::StreamId stream);
  [[nodiscard]] bool is_connected(runtime::StreamId stream) const;
  [[nodiscard]] size_t backlog(runtime::StreamId stream) const;

  // The process at `address` has ended. Its kernel tells the other ends, unless that went too.
  void drop_streams(Ipv4Address address, bool politely);

 private:
  struct Socket {
    Station* station = nullptr;
    Weather weather;
  };

  struct CutPath {
    Time since;
    std::multiset<Cut> kinds;
  };

  // One end of a stream. The two ends have consecutive ids, the one that connected first.
  struct End {
    Ipv4Address local;
    Ipv4Address remote;
    bool established = false;
    bool closing = false;
    bool pumping = false;
    std::deque<Buffer> unsent;
    size_t unsent_bytes = 0;
    bool is_hurried = false;  // any of that
  };

  static runtime::StreamId other_end(runtime::StreamId stream);
  Duration latency(Ipv4Address from, Ipv4Address to);
  bool is_lost(Ipv4Address from, Ipv4Address to);
  void pump_soon(runtime::StreamId stream, Duration extra = {});
  void pump(runtime::StreamId stream);
  void fail(runtime::StreamId stream, runtime::CloseReason reason);

  Timeline& timeline_;
  Random random_;
  Filter drops_;
  std::map<Ipv4Address, Socket> stations_;
  std::map<std::pair<Ipv4Address, Ipv4Address>, CutPath> cuts_;
  std::map<std::pair<Ipv4Address, Ipv4Address>, Duration> delays_;
  std::map<runtime::StreamId, End> ends_;
  uint64_t next_stream_ = 2;
};

}  // namespace perch::sim
