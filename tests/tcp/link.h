#pragma once

// Two ends of a connection, and a faulty link between them, in virtual time.

#include <functional>
#include <map>

#include "base/archive.h"
#include "base/random.h"
#include "tcp/connection.h"

namespace perch::tcp::testing {

inline Tuple client_tuple(Family family = Family::ipv4) {
  const bool v4 = family == Family::ipv4;
  return {*IpAddress::parse(v4 ? "192.0.2.1" : "2001:db8::1"),
          *IpAddress::parse(v4 ? "192.0.2.2" : "2001:db8::2"), 50'000, 179};
}

inline Tuple reversed(const Tuple& t) { return {t.remote, t.local, t.remote_port, t.local_port}; }

struct Packet {
  Tuple tuple;  // as its sender sees it
  Buffer bytes;

  [[nodiscard]] Segment segment() const { return decode(tuple.local, tuple.remote, bytes).value(); }
};

struct Packets : SegmentSink, std::vector<Packet> {
  MutableBytes add_segment(const Tuple& tuple, size_t size) override {
    return emplace_back(Packet{tuple, Buffer(size)}).bytes;
  }
};

inline Packet packet(const Tuple& tuple, const Header& header, Bytes payload = {},
                     std::string_view key = {}) {
  Packets out;
  send(tuple, header, payload, key, out);
  return out.front();
}

inline uint8_t stream_byte(uint64_t offset) { return static_cast<uint8_t>(mix(offset)); }

// An application that writes `to_write` bytes of a known stream, and checks those that it reads.
struct End {
  Connection tcp;
  Settings settings;
  uint64_t to_write = 0;
  uint64_t written = 0;
  uint64_t read = 0;
  uint64_t wrong_bytes = 0;
  uint64_t segments_sent = 0;
  bool reading = true;
  bool listening = false;

  void work() {
    if (reading) {
      for (const uint8_t byte : tcp.readable()) wrong_bytes += byte != stream_byte(read++);
      tcp.consume(tcp.readable().size());
    }
    Buffer chunk(std::min(to_write - written, tcp.writable()));
    for (uint8_t& byte : chunk) byte = stream_byte(written++);
    tcp.write(chunk);
  }
};

struct Faults {
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // held for up to four times the delay
  Duration delay = 500us;
};

class Link {
 public:
  End client;
  End server{.listening = true};
  Faults faults;
  Sequence server_initial{7'000'000};
  bool reload = false;  // replaces each end by a loaded copy around every step
  std::function<bool(const Packet&)> drop = [](const Packet&) { return false; };
  std::function<void(Header&)> rewrite;
  Time now = Time(1h);
  uint64_t trace = 0;  // a digest of all that was sent, and when

  explicit Link(uint64_t seed = 1) : random_{seed} {}

  void connect(Family family = Family::ipv4, Sequence initial = {1000}) {
    client.tcp = Connection::connect(client_tuple(family), initial, client.settings);
  }

  bool establish() {
    connect();
    return run_until([&] { return client.tcp.connected() && server.tcp.connected(); });
  }

  bool transfer(Duration limit = 60s) {
    return run_until(
        [&] {
          return server.read == client.to_write && client.read == server.to_write &&
                 client.tcp.unacknowledged() + server.tcp.unacknowledged() == 0;
        },
        limit);
  }

  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    const Time end = now + limit;
    for (;;) {
      step();
      if (done()) return true;
      if (now == end) return false;
      const Time arrival = travelling_.empty() ? kNever : travelling_.begin()->first;
      now = std::max(now, std::min({arrival, client.tcp.next_deadline(), server.tcp.next_deadline(), end}));
    }
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  void carry(const Packets& packets) {
    for (const Packet& sent : packets) {
      for (const uint8_t byte : Bytes(sent.bytes).first(kHeaderBytes)) trace = mix(trace + byte);
      trace += static_cast<uint64_t>(now.time_since_epoch().count());
      if (drop(sent) || random_.chance(faults.loss)) continue;
      travel(sent);
      if (random_.chance(faults.duplication)) travel(sent);
    }
  }

 private:
  void step() {
    while (!travelling_.empty() && travelling_.begin()->first <= now) {
      const Packet arrived = travelling_.extract(travelling_.begin()).mapped();
      deliver(arrived.segment());
    }
    for (End* end : {&client, &server}) {
      end->work();
      maybe_reload(*end);
      if (end->tcp.next_deadline() > now) continue;
      Packets out;
      end->tcp.poll(now, out);
      end->segments_sent += out.size();
      carry(out);
    }
  }

  void deliver(const Segment& segment) {
    End& end = segment.tuple.local_port == client_tuple().local_port ? client : server;
    maybe_reload(end);
    if (!end.tcp.closed()) {
      end.tcp.on_segment(now, segment);
    } else if (end.listening && segment.opens()) {
      if (auto accepted = Connection::accept(segment, server_initial, end.settings)) {
        end.tcp = std::move(*accepted);
        end.listening = false;
      }
    } else {
      Packets out;
      refuse(segment, end.settings.md5_key, out);
      carry(out);
    }
  }

  void travel(Packet sent) {
    if (rewrite) {
      Segment segment = sent.segment();
      rewrite(segment.header);
      sent = packet(sent.tuple, segment.header, segment.payload);
    }
    const bool held = random_.chance(faults.reordering);
    travelling_.emplace(now + faults.delay * (1 + (held ? 1 + random_.below(4) : 0)), std::move(sent));
  }

  void maybe_reload(End& end) const {
    if (reload) end.tcp = load<Connection>(save(end.tcp)).value();
  }

  Random random_;
  std::multimap<Time, Packet> travelling_;
};

}  // namespace perch::tcp::testing
