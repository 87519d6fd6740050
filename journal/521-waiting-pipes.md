# Waiting pipes took a server's file descriptors

Bug: transport 1

A socket that named a connection waited in its inbox with no proof, for as long as that connection was paced. 130 connections kept
20,000 sockets, and towers exited.

**Fix.** A pipe takes a place when it names a connection, and keeps it until it is closed. Each connection is sure of one; up to three more come from a stock of 512.

**Test.** `one_connection_cannot_make_the_server_keep_hundreds_of_sockets`.

**Costs.** While strangers hold the stock, a phone has one pipe at a time.
