#include "daemon/crash_guard.h"

#include <charconv>
#include <csignal>
#include <fstream>
#include <utility>

#include <execinfo.h>
#include <unistd.h>

#include "host/suspect.h"

namespace perch::daemon {
namespace {

constexpr char kVariable[] = "PERCH_CRASH";
constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT};
constexpr int kHandlerFlags =
    SA_ONSTACK | SA_NODEFER | SA_RESTART;  // a blocked signal would stay so across exec

// A hang is one call that lasts so many ticks of CPU time, which a pause or a busy machine does not use up. A
// slice takes under a millisecond; and the controllers must hear of a hang before they replace a silent host.
constexpr timespec kTick{0, 250'000'000};
constexpr int kTicksUntilHung = 3;

// All that the handler needs, made while it is still safe to allocate.
struct Relaunch {
  runtime::Node* host = nullptr;
  std::string program;
  std::vector<std::string> words;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::array<char, 64> variable{};
  size_t customer_at = 0;
  timespec delay{};
  pid_t thread = 0;
  alignas(16) std::array<char, 256 << 10> stack{};  // handlers nest
};
Relaunch* relaunch = nullptr;

sigevent signal_for_this_thread(int number) {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = number;
  event._sigev_un._tid = gettid();
  return event;
}

void print_backtrace() {
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
}

void on_fatal_signal(int number);
void handle(int number, void (*handler)(int));

// If that crashes too, or waits for a lock that the crash left held, the handler runs again and goes on
// without.
void tell_gates(CustomerId customer) {
  static volatile bool has_tried = false;
  if (!has_tried) {
    has_tried = true;
    handle(SIGVTALRM, on_fatal_signal);
    sigevent event = signal_for_this_thread(SIGVTALRM);
    timer_t timer{};  // exec deletes it
    const itimerspec once{{}, kTick};
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_settime(timer, 0, &once, nullptr) == 0)
      relaunch->host->blame(customer);
  }
  signal(SIGVTALRM, SIG_IGN);
}

// Returns only if nobody is to blame.
void relaunch_and_blame() {
  const CustomerId customer = host::Suspect::current().customer;
  if (customer == CustomerId{}) return;
  tell_gates(customer);
  print_backtrace();
  if (relaunch->delay.tv_sec != 0) closefrom(STDERR_FILENO + 1);  // a closed port tells the gates
  nanosleep(&relaunch->delay, nullptr);
  std::to_chars(&relaunch->variable[relaunch->customer_at], &relaunch->variable.back(), raw(customer));
  execve(relaunch->program.c_str(), relaunch->arguments.data(), relaunch->environment.data());
}

void on_fatal_signal(int number) {
  if (gettid() == relaunch->thread) relaunch_and_blame();
  signal(number, SIG_DFL);
  raise(number);
}

void on_watchdog(int /*number*/) {
  static host::Suspect::Current before;
  static int ticks = 0;
  const host::Suspect::Current current = host::Suspect::current();
  ticks = std::exchange(before, current) == current ? ticks + 1 : 1;
  if (ticks >= kTicksUntilHung && current.customer != CustomerId{}) on_fatal_signal(SIGABRT);
}

void handle(int number, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = kHandlerFlags;
  sigaction(number, &action, nullptr);
}

// A signal that another process has sent is no customer's fault.
void handle_fault(int number) {
  struct sigaction action {};
  action.sa_sigaction = [](int caught, siginfo_t* info, void* /*context*/) {
    if (info->si_code > 0 || info->si_pid == getpid()) return on_fatal_signal(caught);
    signal(caught, SIG_DFL);
    raise(caught);
  };
  action.sa_flags = kHandlerFlags | SA_SIGINFO;
  sigaction(number, &action, nullptr);
}

void start_watchdog() {
  handle(SIGVTALRM, on_watchdog);
  sigevent event = signal_for_this_thread(SIGVTALRM);
  timer_t timer{};
  const itimerspec period{kTick, kTick};
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) == 0) timer_settime(timer, 0, &period, nullptr);
}

}  // namespace

void guard_against_crashes(runtime::Node& host, Incarnation self, Duration delay) {
  static Relaunch plan;
  relaunch = &plan;
  plan.host = &host;
  plan.program = "/proc/self/exe";
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) plan.words.push_back(word);
  for (std::string& word : plan.words) plan.arguments.push_back(word.data());
  plan.arguments.push_back(nullptr);

  plan.customer_at =
      fmt::format_to_n(plan.variable.data(), plan.variable.size(), "{}={}:", kVariable, raw(self)).size;
  plan.environment.push_back(plan.variable.data());
  for (char** variable = environ; *variable != nullptr; ++variable) plan.environment.push_back(*variable);
  plan.environment.push_back(nullptr);
  plan.delay = {delay / 1s, (delay % 1s).count()};
  plan.thread = gettid();

  std::array<void*, 1> frame{};
  backtrace(frame.data(), 1);  // its first call loads a library
  const stack_t stack{plan.stack.data(), 0, plan.stack.size()};
  sigaltstack(&stack, nullptr);
  for (const int number : kFatalSignals) handle_fault(number);
  start_watchdog();
}

std::optional<node::Crash> take_previous_crash() {
  const char* text = getenv(kVariable);
  if (text == nullptr) return std::nullopt;
  char* colon = nullptr;
  const Incarnation incarnation{strtoull(text, &colon, 10)};
  const CustomerId customer{*colon == ':' ? static_cast<uint32_t>(strtoul(colon + 1, nullptr, 10)) : 0};
  unsetenv(kVariable);
  return node::Crash{incarnation, customer};
}

}  // namespace perch::daemon
