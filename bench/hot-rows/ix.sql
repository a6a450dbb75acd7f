UPDATE ix SET b = b + 1 WHERE id = 1;
