perch_tests(offload LABELS realtime USES offload fib forwarding io)
