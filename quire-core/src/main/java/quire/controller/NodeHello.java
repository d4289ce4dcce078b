package quire.controller;

import quire.model.Member;

/** A hello, and who sent it. */
record NodeHello(Member member, ControlMessage.Hello hello) {}
