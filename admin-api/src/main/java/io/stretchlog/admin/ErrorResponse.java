package io.stretchlog.admin;

/** The body of every response whose HTTP status is not 200. */
public record ErrorResponse(String error, String message) {}
