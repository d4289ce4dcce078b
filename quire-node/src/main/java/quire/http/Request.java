package quire.http;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import quire.model.RequestCancellation;

public record Request(
        String method,
        String path,
        Map<String, List<String>> parameters,
        byte[] body,
        HttpAuthenticator.Pass pass,
        RequestCancellation cancellation) {
    public boolean has(String name) {
        return parameters.containsKey(name);
    }

    /** On if it is given bare or as true. Anything unclear is refused, since a flag may say what to delete. */
    public boolean flag(String name) {
        List<String> values = parameters.getOrDefault(name, List.of());
        if (values.stream().allMatch("false"::equals)) {
            return false;
        }
        if (values.stream().allMatch(value -> value.isEmpty() || value.equals("true"))) {
            return true;
        }
        throw new ApiException(ApiException.BAD_REQUEST, name + " must be either true or false");
    }

    /** For a change, which could undo a later one if its caller had given up on it. */
    public void requireCaller() {
        if (cancellation.isGone()) {
            throw new ApiException(ApiException.UNAVAILABLE, "its caller had gone");
        }
    }

    public <T> T json(Class<T> type) {
        return Json.readRequest(path, body, type);
    }

    public String text(String name) {
        List<String> values = parameters.get(name);
        if (values == null) {
            throw new ApiException(ApiException.BAD_REQUEST, path + " needs the parameter " + name);
        }
        if (values.stream().distinct().count() > 1) {
            throw new ApiException(ApiException.BAD_REQUEST, path + " takes only one " + name);
        }
        return values.getFirst();
    }

    public String text(String name, String otherwise) {
        return has(name) ? text(name) : otherwise;
    }

    public int number(String name) {
        return parse(name, text(name), Integer::parseInt);
    }

    public long longNumber(String name) {
        return parse(name, text(name), Long::parseLong);
    }

    public List<Integer> numbers(String name) {
        return parameters.getOrDefault(name, List.of()).stream()
                .map(text -> parse(name, text, Integer::parseInt))
                .toList();
    }

    private static <T> T parse(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (NumberFormatException e) {
            throw new ApiException(ApiException.BAD_REQUEST, name + " must be a whole number");
        }
    }
}
