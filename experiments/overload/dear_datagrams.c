// Preloaded, it makes an I/O node pay DEAR_US of CPU time for each datagram, as between small virtual machines.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

static long cost_ns;

__attribute__((constructor)) static void start(int count, char** words) {
  if (count > 1 && strcmp(words[1], "io") == 0) cost_ns = 1000 * atol(getenv("DEAR_US"));
}

static long cpu_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void pay(long datagrams) {
  if (cost_ns == 0 || datagrams == 0) return;
  for (const long until = cpu_ns() + datagrams * cost_ns; cpu_ns() < until;) continue;
}

int sendmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags) {
  static __typeof__(sendmmsg)* real;
  if (!real) real = dlsym(RTLD_NEXT, "sendmmsg");
  const int sent = real(socket, messages, count, flags);
  long datagrams = 0;
  for (int i = 0; i < sent; ++i) datagrams += (long)messages[i].msg_hdr.msg_iovlen;
  pay(datagrams);
  return sent;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags, struct timespec* timeout) {
  static __typeof__(recvmmsg)* real;
  if (!real) real = dlsym(RTLD_NEXT, "recvmmsg");
  const int received = real(socket, messages, count, flags, timeout);
  long datagrams = 0;
  for (int i = 0; i < received; ++i) datagrams += (messages[i].msg_len + 8999) / 9000;  // bundles come in runs
  pay(datagrams);
  return received;
}
