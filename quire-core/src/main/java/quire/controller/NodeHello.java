package quire.controller;

import quire.model.Member;
import quire.protocol.ControlMessage;

/** A hello, and who sent it. */
record NodeHello(Member member, ControlMessage.Hello hello) {}
