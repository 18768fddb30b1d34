#include "daemon/etcd/tls_relay.h"

#include <openssl/err.h>
#include <poll.h>

#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

// Ours take about ten. Without a bound a stranger could keep us reading records of one byte.
constexpr int kMaxHandshakeReads = 100;

// What a read or a write came to: bytes moved, or else the event to wait for, or else the end.
struct Step {
  size_t bytes = 0;
  short awaited = 0;
};

Step step_of(const SSL& tls, int result) {
  if (result > 0) return {.bytes = static_cast<size_t>(result)};
  const int error = SSL_get_error(&tls, result);
  if (error == SSL_ERROR_WANT_READ) return {.awaited = POLLIN};
  return error == SSL_ERROR_WANT_WRITE ? Step{.awaited = POLLOUT} : Step{};
}

Step step_of(ssize_t result, short event) {
  if (result > 0) return {.bytes = static_cast<size_t>(result)};
  return result < 0 && errno == EAGAIN ? Step{.awaited = event} : Step{};
}

// One way through the relay.
class Flow {
 public:
  enum class State : uint8_t { moving, waiting, ended };

  State advance(auto read, pollfd& source, auto write, pollfd& sink) {
    const bool reads = unsent_.empty();
    const Step step = reads ? read(MutableBytes(buffer_)) : write(unsent_);
    unsent_ = reads ? Bytes(buffer_).first(step.bytes) : unsent_.subspan(step.bytes);
    short& events = (reads ? source : sink).events;
    events = static_cast<short>(events | step.awaited);
    return step.bytes > 0 ? State::moving : step.awaited != 0 ? State::waiting : State::ended;
  }

 private:
  std::array<uint8_t, 16 << 10> buffer_{};  // a whole record
  Bytes unsent_;
};

long count_read(BIO* socket, int operation, const char* /*data*/, size_t /*size*/, int /*command*/,
                long /*argument*/, int result, size_t* /*done*/) {
  int& reads = *reinterpret_cast<int*>(BIO_get_callback_arg(socket));
  if (operation != BIO_CB_READ || ++reads <= kMaxHandshakeReads) return result;
  BIO_clear_retry_flags(socket);
  return -1;
}

}  // namespace

TlsRelay::TlsRelay(SSL_CTX& context, const runtime::Descriptor& client)
    : client_(client.get()), tls_(SSL_new(&context)) {
  SSL_set_fd(tls_.get(), client_);
}

bool TlsRelay::shake_hands(Time deadline) {
  int reads = 0;
  BIO* const socket = SSL_get_rbio(tls_.get());
  BIO_set_callback_arg(socket, reinterpret_cast<char*>(&reads));
  BIO_set_callback_ex(socket, count_read);
  Step step;
  while ((step = step_of(*tls_, SSL_accept(tls_.get()))).awaited != 0) {
    pollfd wanted{client_, step.awaited};
    const auto left = static_cast<int>((deadline - runtime::monotonic_now()) / 1ms);
    if (left <= 0 || poll(&wanted, 1, left) == 0) break;
  }
  BIO_set_callback_ex(socket, nullptr);
  return step.bytes > 0;
}

void TlsRelay::run(const runtime::Descriptor& plain) {
  const auto decrypt = [this](MutableBytes to) {
    return step_of(*tls_, SSL_read(tls_.get(), to.data(), static_cast<int>(to.size())));
  };
  const auto encrypt = [this](Bytes from) {
    return step_of(*tls_, SSL_write(tls_.get(), from.data(), static_cast<int>(from.size())));
  };
  const auto take = [&](MutableBytes to) { return step_of(read(plain.get(), to.data(), to.size()), POLLIN); };
  const auto give = [&](Bytes from) {
    return step_of(write(plain.get(), from.data(), from.size()), POLLOUT);
  };

  ERR_clear_error();
  Flow inward;
  Flow outward;
  while (true) {
    std::array<pollfd, 2> ends{{{client_}, {plain.get()}}};
    const Flow::State in = inward.advance(decrypt, ends[0], give, ends[1]);
    const Flow::State out = outward.advance(take, ends[1], encrypt, ends[0]);
    if (in == Flow::State::ended || out == Flow::State::ended) break;
    if (in == Flow::State::moving || out == Flow::State::moving) continue;
    for (pollfd& end : ends) {
      if (end.events == 0) end.fd = -1;  // or, once it has hung up, it would wake us without pause
    }
    poll(ends.data(), ends.size(), -1);
  }
  SSL_shutdown(tls_.get());
}

}  // namespace perch::daemon::etcd
