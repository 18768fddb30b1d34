perch_tests(offload USES offload fib forwarding io)
